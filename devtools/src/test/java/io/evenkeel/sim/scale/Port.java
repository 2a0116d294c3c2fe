package io.evenkeel.sim.scale;

import io.evenkeel.net.PeerLane;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.MessageTypes;
import io.evenkeel.runtime.Receivers;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * A node's end of the network, with the costs of the real one. Messages to one peer that wait for
 * the network thread together make one packet. Packets arrive in order, unless a machine is cut
 * off.
 */
final class Port extends Receivers {
  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  /** How long Linux keeps an acknowledgement back, for data on which it could ride. */
  private static final long ACK_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  /** The messages that wait for one connection. */
  private static final class Packet {
    final List<Sized> messages = new ArrayList<>(2);
    boolean leaving;
  }

  /** Messages and their bytes, sent plus received. */
  static final class Traffic {
    long messages;
    long bytes;
  }

  /** What all the ports of a cluster share. */
  static final class Switch {
    private final Map<Address, Port> ports = new HashMap<>();
    private final ByteWriter buffer = new ByteWriter();
    private Sized last;

    /** Charges for encoding. A message that goes to many peers is really encoded only once. */
    private Sized encode(Message message) {
      @SuppressWarnings("ReferenceEquality")
      boolean repeated = last != null && last.message == message;
      if (repeated) {
        Steps.count += last.steps;
      } else {
        long before = Steps.count;
        buffer.clear();
        MESSAGES.write(buffer, message);
        long steps = Steps.count - before;
        last = new Sized(message, MessageTypes.of(message), buffer.size(), steps);
      }
      return last;
    }
  }

  /** Decoding is taken to need as many steps as encoding did. */
  private record Sized(Message message, String type, int bytes, long steps) {}

  final Node node;

  /** By type of message. */
  final Map<String, Traffic> traffic = new HashMap<>();

  /** The packets sent, by lane. Bare acknowledgements are not charged: fitted costs have them. */
  final Map<String, Long> packets = new HashMap<>();

  private final Map<PeerLane, Object> unacknowledged = new HashMap<>();
  private final Switch network;
  private final Address address;
  private final Scheduler scheduler;
  private final List<Pool> threads = new ArrayList<>();
  private final Pool liveness;
  private final Map<PeerLane, Packet> unsent = new HashMap<>();

  Port(Switch network, Address address, Node node, int threadCount) {
    this.network = network;
    this.address = address;
    this.node = node;
    scheduler = node.machine.scheduler;
    while (threads.size() < threadCount) {
      threads.add(node.pool(threads.isEmpty() ? "network" : "network-" + threads.size(), 1));
    }
    liveness = node.pool("liveness", 1);
    network.ports.put(address, this);
  }

  @Override
  public Address self() {
    return address;
  }

  @Override
  public void send(Address to, Message message) {
    sendWithin(Duration.ZERO, to, message);
  }

  @Override
  public void sendWithin(Duration most, Address to, Message message) {
    if (to.equals(address)) {
      threads.getFirst().execute(() -> deliver(address, message));
    } else {
      Sized sized = network.encode(message);
      count(sized);
      var lane = new PeerLane(to, PeerLane.Kind.of(message));
      scheduler.afterTask(() -> queue(lane, sized, most));
    }
  }

  private void queue(PeerLane lane, Sized message, Duration most) {
    Packet packet = unsent.computeIfAbsent(lane, _ -> new Packet());
    packet.messages.add(message);
    if (most.isPositive()) {
      scheduler.after(most.toNanos() * 3 / 4, () -> flush(lane, packet));
    } else {
      flush(lane, packet);
    }
  }

  private void flush(PeerLane lane, Packet packet) {
    if (!packet.leaving) {
      packet.leaving = true;
      threadOf(lane.peer(), packet.messages.getFirst())
          .execute(
              () -> {
                packets.merge(lane.kind().name().toLowerCase(Locale.ROOT), 1L, Long::sum);
                unacknowledged.remove(lane);
                write(network.ports.get(lane.peer()), unsent.remove(lane).messages);
              });
    }
  }

  private void acknowledge(PeerLane lane) {
    var owed = new Object();
    if (unacknowledged.putIfAbsent(lane, owed) == null) {
      scheduler.after(
          ACK_DELAY_NANOS,
          () -> {
            if (unacknowledged.remove(lane, owed)) {
              packets.merge("bare-ack", 1L, Long::sum);
            }
          });
    }
  }

  private Pool threadOf(Address peer, Sized sized) {
    return PeerLane.Kind.of(sized.message) == PeerLane.Kind.LIVENESS
        ? liveness
        : threads.get(Math.floorMod(peer.hashCode(), threads.size()));
  }

  private void write(Port peer, List<Sized> packet) {
    double kilobytes = kilobytes(packet);
    scheduler.charge(Cost.PACKET, 1);
    scheduler.charge(Cost.NETWORK_KB, kilobytes);
    Machine here = node.machine;
    Machine there = peer.node.machine;
    int level = level().current();
    Runnable read = () -> peer.read(address, level, packet);
    if (here.equals(there)) {
      scheduler.afterTask(read);
    } else if (!here.cutOff && !there.cutOff) {
      Runnable arrive = () -> tunnel(there.tunnelTo(here), kilobytes, read);
      tunnel(
          here.tunnelTo(there),
          kilobytes,
          () -> scheduler.after(scheduler.nanos(Cost.WIRE), arrive));
    }
  }

  private static double kilobytes(List<Sized> packet) {
    long bytes = 0;
    for (Sized each : packet) {
      bytes += each.bytes;
    }
    return bytes / 1e3;
  }

  private void tunnel(Pool thread, double kilobytes, Runnable then) {
    thread.execute(
        () -> {
          scheduler.charge(Cost.TUNNEL_PACKET, 1);
          scheduler.charge(Cost.TUNNEL_KB, kilobytes);
          scheduler.afterTask(then);
        });
  }

  private void read(Address from, int level, List<Sized> packet) {
    level().raise(level);
    acknowledge(new PeerLane(from, PeerLane.Kind.of(packet.getFirst().message)));
    for (Sized each : packet) {
      threadOf(from, each)
          .execute(
              () -> {
                scheduler.charge(Cost.PACKET, 1.0 / packet.size());
                scheduler.charge(Cost.NETWORK_KB, each.bytes / 1e3);
                Steps.count += each.steps;
                count(each);
                deliver(from, each.message);
              });
    }
  }

  private void count(Sized message) {
    Traffic ofType = traffic.computeIfAbsent(message.type, _ -> new Traffic());
    ofType.messages++;
    ofType.bytes += message.bytes;
  }
}
