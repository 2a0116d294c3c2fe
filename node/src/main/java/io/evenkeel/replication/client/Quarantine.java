package io.evenkeel.replication.client;

import io.evenkeel.map.Probe;
import io.evenkeel.replication.Timing;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Network;
import io.evenkeel.runtime.Wrapper;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Asks a server nothing about listings from the moment that its connection breaks until it has
 * answered a {@linkplain Reminders reminder}, since it may have been resumed from an old image of
 * its memory. So may the other members of its groups, to which no connection need be open.
 *
 * <p>Requests wait here, and are not merely ignored when answered, so a sound server costs them one
 * round trip. The gate shuts on the network's thread, and all else happens on the loop.
 */
final class Quarantine implements DetourNetwork.Gate {
  private static final Duration PAUSE = Duration.ofNanos(Timing.HEARTBEAT);

  private record Held(Message request, long sinceNanos) {}

  /** The direct way to a server, or a detour. Each carries its own reminders. */
  private static final class Way {
    final Address address;
    final Address server;
    final List<Held> held = new ArrayList<>();
    boolean reminding;
    boolean paused;

    Way(Address address, Address server) {
      this.address = address;
      this.server = server;
    }

    boolean isDirect() {
      return address.equals(server);
    }
  }

  private final Loop loop;
  private final Network network;
  private final Reminders reminders;
  private final Referrals referrals;
  private final Map<Address, Way> ways = new LinkedHashMap<>();

  // Each break puts a new token in these, so a reminder that left before it does not clear them.

  /** The servers to which every way is shut. */
  private final Map<Address, Object> doubted = new ConcurrentHashMap<>();

  /** Those to which the direct way is. A link that stays cut thus raises doubt only once. */
  private final Map<Address, Object> broken = new ConcurrentHashMap<>();

  Quarantine(Loop loop, Network network, Calls calls, Reminders reminders) {
    this.loop = loop;
    this.network = network;
    this.reminders = reminders;
    referrals = new Referrals(loop, network, calls, reminders);
    calls.serve(Referrals.Refer.class, loop, this::adopt);
  }

  private CompletableFuture<Boolean> adopt(Referrals.Refer refer) {
    for (Reminders.Commits seen : refer.doubted()) {
      if (reminders.adopt(seen)) {
        doubted.put(seen.server(), new Object());
        if (refer.toRoot()) {
          referrals.doubt(seen.server(), false);
        }
        review(way(seen.server(), seen.server()));
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  private synchronized void doubt(Address server) {
    doubted.put(server, new Object());
    referrals.doubt(server, true);
  }

  private synchronized void clear(Address server, @Nullable Object doubt) {
    if (doubted.remove(server, doubt)) {
      referrals.clear(server);
    }
  }

  @Override
  public void broke(Address server) {
    referrals.forget(server);
    if (!reminders.hasAnyFor(server)) {
      return;
    }
    boolean first = broken.put(server, new Object()) == null;
    List<Address> suspects = first ? reminders.withPeers(server) : List.of();
    suspects.forEach(this::doubt);
    loop.execute(
        () -> {
          Way direct = ways.get(server);
          if (direct != null) {
            direct.held.clear(); // Their senders hear of the break too.
          }
          suspects.forEach(each -> review(way(each, each)));
        });
  }

  @Override
  public boolean holds(Address address, Address server, Message message) {
    Object content = message instanceof Wrapper wrapper ? wrapper.content() : message;
    if (content instanceof Message.ToRelay search) {
      return referrals.holds(address, search, message);
    } else if (!(content instanceof Message.OfListings) || !isShut(address, server)) {
      return false;
    }
    loop.execute(
        () -> {
          Way way = way(address, server);
          way.held.add(new Held(message, loop.nowNanos()));
          review(way);
        });
    return true;
  }

  private boolean isShut(Address address, Address server) {
    return doubted.containsKey(server) || broken.containsKey(address);
  }

  private Way way(Address address, Address server) {
    loop.requireInLoop();
    return ways.computeIfAbsent(address, _ -> new Way(address, server));
  }

  private void review(Way way) {
    if (!isShut(way.address, way.server) || (!way.isDirect() && way.held.isEmpty())) {
      if (ways.remove(way.address, way)) {
        way.held.forEach(each -> network.send(way.address, each.request));
      }
    } else if (!way.reminding && way.equals(ways.get(way.address))) {
      remind(way);
    }
  }

  private void remind(Way way) {
    Object doubt = doubted.get(way.server);
    Object lastBreak = broken.get(way.address);
    way.reminding = true;
    var _ =
        reminders
            .remind(way.server, way.address)
            .thenAcceptAsync(
                settled -> {
                  way.reminding = false;
                  if (settled) {
                    clear(way.server, doubt);
                    broken.remove(way.address, lastBreak);
                    reviewAllTo(way.server);
                  } else if (!way.held.isEmpty()
                      && !Objects.equals(lastBreak, broken.get(way.address))) {
                    review(way); // These came after the break that lost the reminder.
                  } else {
                    pause(way);
                  }
                },
                loop);
  }

  private void reviewAllTo(Address server) {
    ways.values().stream().filter(way -> way.server.equals(server)).toList().forEach(this::review);
  }

  /** Requests that have waited for long are lost, as they would be on a dead connection. */
  private void pause(Way way) {
    long now = loop.nowNanos();
    way.held.removeIf(each -> now - each.sinceNanos > Probe.Remind.TIMEOUT.toNanos());
    if (!way.paused) {
      way.paused = true;
      loop.schedule(
          PAUSE,
          () -> {
            way.paused = false;
            review(way);
          });
    }
  }
}
