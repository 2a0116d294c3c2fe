package io.evenkeel.sim.cluster;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.sim.SimWorld;
import io.evenkeel.wire.Codec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Counts what each node sends and is sent. */
final class MessageMeter implements SimWorld.Filter {
  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  /**
   * Per second, sent plus received, over the nodes of one role. Peers are since the meter was made.
   */
  record Load(double meanMessages, double mostMessages, double mostKilobytes, int mostPeers) {
    @Override
    public String toString() {
      return "%6.0f mean %6.0f max msg/s %7.1f max kB/s %5d max peers"
          .formatted(meanMessages, mostMessages, mostKilobytes, mostPeers);
    }
  }

  private static final class Count {
    long messages;
    long bytes;
    final Set<Address> peers = new HashSet<>();
  }

  private final Map<Address, Count> counts = new HashMap<>();
  private final SimWorld world;
  private long startNanos;

  /** Starts to count, in place of any earlier meter. */
  MessageMeter(SimWorld world) {
    this.world = world;
    startNanos = world.nowNanos();
    world.filter(this);
  }

  /** Counts messages from zero again. Peers stay, as open connections would. */
  void restart() {
    startNanos = world.nowNanos();
    for (Count count : counts.values()) {
      count.messages = 0;
      count.bytes = 0;
    }
  }

  @Override
  public boolean drops(Address from, Address to, Message message) {
    int bytes = MESSAGES.encode(message).length;
    count(from, to, bytes);
    count(to, from, bytes);
    return false;
  }

  private void count(Address node, Address peer, int bytes) {
    Count count = counts.computeIfAbsent(node, _ -> new Count());
    count.messages++;
    count.bytes += bytes;
    count.peers.add(peer);
  }

  double seconds() {
    return (world.nowNanos() - startNanos) / 1e9;
  }

  Load of(String role) {
    List<Count> nodes =
        counts.entrySet().stream()
            .filter(node -> node.getKey().host().startsWith(role))
            .map(Map.Entry::getValue)
            .toList();
    var messages = nodes.stream().mapToLong(count -> count.messages).summaryStatistics();
    return new Load(
        messages.getAverage() / seconds(),
        messages.getMax() / seconds(),
        nodes.stream().mapToLong(count -> count.bytes).max().orElse(0) / seconds() / 1_000,
        nodes.stream().mapToInt(count -> count.peers.size()).max().orElse(0));
  }
}
