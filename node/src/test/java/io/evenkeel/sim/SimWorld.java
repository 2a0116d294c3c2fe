package io.evenkeel.sim;

import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.FeatureLevel;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Wrapper;
import io.evenkeel.wire.Codec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One seeded queue that owns time, task order and the network of a whole simulated cluster. */
public final class SimWorld {
  /** Decides whether a message is lost, on top of the random losses. */
  @FunctionalInterface
  public interface Filter {
    boolean drops(Address from, Address to, Message message);
  }

  /**
   * How the network behaves. A message takes up to {@code usualDelay}, or with the chance {@code
   * slowRate} up to {@code slowDelay}.
   */
  public record Weather(
      Duration usualDelay,
      double slowRate,
      Duration slowDelay,
      double lossRate,
      double repeatRate) {
    public static final Weather CALM = new Weather(Duration.ofMillis(1), 0, Duration.ZERO, 0, 0);
  }

  private record Event(long atNanos, long order, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int byTime = Long.compare(atNanos, other.atNanos);
      return byTime != 0 ? byTime : Long.compare(order, other.order);
    }
  }

  private record Link(Address from, Address to) {}

  private record Path(Duration leastDelay, Weather weather) {}

  private static final Codec<Message> MESSAGES = Codec.of(Message.class);

  /** With this property, a replay prints every message from that simulated time on. */
  private static final long TRACE_FROM_MILLIS = Long.getLong("sim.traceFrom", Long.MAX_VALUE);

  private final long seed;
  private final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private final Map<Address, SimNode> nodes = new HashMap<>();
  private final List<Link> cuts = new ArrayList<>();
  private final Map<Link, Path> paths = new HashMap<>();
  private final List<Address> isolated = new ArrayList<>();
  private final List<Runnable> invariants = new ArrayList<>();
  private final Map<Address, Long> queuesNanos = new HashMap<>();
  private final Map<Address, Long> bulkHeldUntilNanos = new HashMap<>();
  private Filter filter = (_, _, _) -> false;
  private Weather weather = Weather.CALM;
  private boolean encodes = true;

  private long nowNanos;
  private long order;
  private String running = "";

  private boolean holdsOldestLevel;
  private boolean speaksOwnLevels;

  public SimWorld(long seed) {
    this.seed = seed;
    random = new SplittableRandom(seed);
  }

  public long seed() {
    return seed;
  }

  public RandomGenerator random() {
    return random;
  }

  /** The true time, which no node sees. */
  public long nowNanos() {
    return nowNanos;
  }

  /** Starts a process at the address, and ends the one that was there. */
  public SimNode boot(Address address) {
    var node = new SimNode(this, address, random.split());
    SimNode earlier = nodes.put(address, node);
    if (earlier != null) {
      earlier.crash(false);
    }
    return node;
  }

  /**
   * As in an upgrade that never ends: the coordinators do not learn which levels the nodes support,
   * and every message loses what the oldest level lacks.
   */
  public void holdOldestLevel() {
    holdsOldestLevel = true;
    speaksOwnLevels = true;
  }

  /** Ends that upgrade. A node's messages lose what its level lacks until it hears of the rise. */
  public void releaseOldestLevel() {
    holdsOldestLevel = false;
  }

  public void weather(Weather weather) {
    this.weather = weather;
  }

  /**
   * Gives one direction of one link its own weather, and a delay that every message has besides.
   */
  public void weather(Address from, Address to, Duration leastDelay, Weather weather) {
    paths.put(new Link(from, to), new Path(leastDelay, weather));
  }

  /** Puts that direction under the common weather again. */
  public void commonWeather(Address from, Address to) {
    paths.remove(new Link(from, to));
  }

  public void filter(Filter filter) {
    this.filter = filter;
  }

  /** Whether messages pass through the codec, as they do by default. Without, runs are faster. */
  public void encodeMessages(boolean encodes) {
    this.encodes = encodes;
  }

  /** Loses what {@code from} sends to {@code to}, in that direction only. */
  public void cut(Address from, Address to) {
    cuts.add(new Link(from, to));
  }

  /** Loses everything to and from the address. */
  public void isolate(Address address) {
    isolated.add(address);
  }

  /** Holds the bulky messages that the address sends in that time until its end. */
  public void holdBulk(Address from, Duration time) {
    bulkHeldUntilNanos.put(from, nowNanos + time.toNanos());
  }

  /** From now on, all that the node sends waits this long to leave its machine. */
  public void queue(Address from, Duration time) {
    queuesNanos.put(from, time.toNanos());
  }

  /** Undoes one {@link #cut}. */
  public void mend(Address from, Address to) {
    cuts.remove(new Link(from, to));
  }

  /** Undoes one {@link #isolate}. */
  public void reconnect(Address address) {
    isolated.remove(address);
  }

  /** How many events have been scheduled so far. Two runs of one seed agree on it. */
  public long events() {
    return order;
  }

  /** Ends every cut and isolation. */
  public void heal() {
    cuts.clear();
    isolated.clear();
  }

  /** Runs the check after every event. */
  public void invariant(Runnable check) {
    invariants.add(check);
  }

  /** Runs a task that belongs to no node. */
  public void after(Duration delay, Runnable task) {
    afterNanos(delay.toNanos(), task);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /** Runs until the condition holds or the limit has passed, and says whether it holds. */
  public boolean runUntil(BooleanSupplier condition, Duration limit) {
    long endNanos = nowNanos + limit.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.peek().atNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      step(events.remove());
    }
    return true;
  }

  private void step(Event event) {
    nowNanos = event.atNanos;
    running = "";
    try {
      event.task.run();
      invariants.forEach(Runnable::run);
    } catch (RuntimeException | AssertionError failure) {
      throw new AssertionError(
          "seed " + seed + " at " + nowNanos / 1_000_000 + " ms: " + failure.getMessage(), failure);
    }
  }

  /** The host of the node whose task is running, for a trace. Empty between nodes' tasks. */
  public String running() {
    return running;
  }

  void enter(Address node) {
    running = node.host();
  }

  void afterNanos(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), order++, task));
  }

  void transmit(SimNode sender, Address to, Message message, long leavesInNanos) {
    if (nowNanos / 1_000_000 >= TRACE_FROM_MILLIS) {
      System.err.println(sender.self().host() + " > " + to.host() + " " + message);
    }
    if (holdsOldestLevel
        && message instanceof Wrapper ask
        && ask.content() instanceof FeatureLevel.AskSupported) {
      return;
    }
    Path path = paths.isEmpty() ? null : paths.get(new Link(sender.self(), to));
    Weather weather = path == null ? this.weather : path.weather;
    if (filter.drops(sender.self(), to, message) || random.nextDouble() < weather.lossRate) {
      return;
    }
    int format = speaksOwnLevels ? sender.level().current() : FeatureLevel.NEWEST;
    byte[] bytes =
        encodes || speaksOwnLevels ? MESSAGES.encodeAfter(new byte[0], message, format) : null;
    Supplier<Message> received = () -> bytes == null ? message : MESSAGES.decode(bytes, format);
    long leastNanos = path == null ? 0 : path.leastDelay.toNanos();
    long heldNanos =
        message.bulky()
            ? Math.max(0, bulkHeldUntilNanos.getOrDefault(sender.self(), 0L) - nowNanos)
            : 0;
    long queuedNanos = queuesNanos.getOrDefault(sender.self(), 0L);
    for (int copies = random.nextDouble() < weather.repeatRate ? 2 : 1; copies > 0; copies--) {
      afterNanos(
          leavesInNanos + heldNanos + queuedNanos + leastNanos + delayNanos(weather),
          () -> arrive(sender, to, received));
    }
  }

  private long delayNanos(Weather weather) {
    boolean slow = random.nextDouble() < weather.slowRate;
    return 1 + random.nextLong(1 + (slow ? weather.slowDelay : weather.usualDelay).toNanos());
  }

  private void arrive(SimNode sender, Address to, Supplier<Message> message) {
    Address from = sender.self();
    if (isCut(from, to)) {
      return;
    }
    SimNode receiver = nodes.get(to);
    if (receiver != null && receiver.isAlive()) {
      receiver.level().raise(sender.level().current()); // As a real frame does.
      receiver.receive(from, message);
    } else if ((receiver == null || receiver.refusesConnections()) && !isCut(to, from)) {
      sender.refusedBy(to);
    }
  }

  private boolean isCut(Address from, Address to) {
    return !from.equals(to)
        && (isolated.contains(from)
            || isolated.contains(to)
            || (!cuts.isEmpty() && cuts.contains(new Link(from, to))));
  }
}
