package io.evenkeel.placement;

import io.evenkeel.map.MapSource;
import io.evenkeel.map.ServerInfo;
import io.evenkeel.placement.bank.BankMessage;
import io.evenkeel.placement.bank.Post;
import io.evenkeel.runtime.Clock;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import java.time.Duration;
import java.util.List;

/**
 * The bank's post on a real network. Two servers that share no group can lose their link for good
 * and both stay up, so a suspected link has its messages copied through a third. Thread-safe.
 */
public final class Courier implements Post {
  /** The third servers take turns, since one of them may lack the same link. */
  private static final long TURN_NANOS = Duration.ofMillis(700).toNanos();

  /** Asks a server to pass a message on. */
  public record Detour(int server, BankMessage message) implements Message {
    @Override
    public boolean bulky() {
      return message.bulky();
    }
  }

  private final int self;
  private final Network network;
  private final MapSource maps;
  private final Clock clock;

  Courier(int self, Network network, MapSource maps, Clock clock) {
    this.self = self;
    this.network = network;
    this.maps = maps;
    this.clock = clock;
    network.listen(
        Detour.class,
        Runnable::run,
        (_, detour) -> send(detour.server, detour.message, /* suspected= */ false));
  }

  @Override
  public void send(int server, BankMessage message, boolean suspected) {
    List<ServerInfo> servers = maps.current().servers();
    if (server >= servers.size()) {
      return;
    }
    network.send(servers.get(server).address(), message);
    if (suspected && server != self) {
      List<ServerInfo> others =
          servers.stream().filter(it -> it.live() && it.id() != self && it.id() != server).toList();
      if (!others.isEmpty()) {
        ServerInfo third = others.get(Math.floorMod(clock.nowNanos() / TURN_NANOS, others.size()));
        network.send(third.address(), new Detour(server, message));
      }
    }
  }
}
