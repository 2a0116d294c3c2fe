package io.evenkeel.sim;

import io.evenkeel.net.PeerLane;
import io.evenkeel.runtime.Address;
import io.evenkeel.runtime.Calls;
import io.evenkeel.runtime.DetourNetwork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Message;
import io.evenkeel.runtime.Receivers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * One boot of one simulated process: its loop, its clock and its end of the network. It has one
 * core, and a task takes no time but what it {@linkplain #work says}.
 */
public final class SimNode extends Receivers implements Loop {
  private final SimWorld world;
  private final Address address;
  private final RandomGenerator random;
  private final Queue<Runnable> due = new ArrayDeque<>();
  private final Map<PeerLane, List<Message>> lingering = new HashMap<>();
  private final DetourNetwork network;
  private final Calls calls;
  private SimThreads threads;
  private long clockOffsetNanos;
  private double clockDrift;
  private long timerDelayNanos;
  private boolean alive = true;
  private boolean silent;
  private boolean paused;
  private long busyUntilNanos;
  private long sent;
  private long received;

  SimNode(SimWorld world, Address address, RandomGenerator random) {
    this.world = world;
    this.address = address;
    this.random = random;
    clockOffsetNanos = random.nextLong() >> 2;
    network = new DetourNetwork(this);
    calls = new Calls(network, this);
  }

  /** This node's end of the network as the product uses it, with forwarding. */
  public DetourNetwork network() {
    return network;
  }

  public Calls calls() {
    return calls;
  }

  /** From the first call on, the node's tasks have these as their {@code Platform}. */
  public SimThreads threads() {
    if (threads == null) {
      threads = new SimThreads(this);
    }
    return threads;
  }

  /** Ends the process. Peers' connections are refused, unless the whole machine fell silent. */
  public void crash(boolean silently) {
    alive = false;
    silent = silently;
    due.clear();
  }

  public boolean isAlive() {
    return alive;
  }

  /** Holds every task and message back. The clock runs on. */
  public void pause() {
    paused = true;
  }

  public boolean isPaused() {
    return paused;
  }

  public void resume() {
    paused = false;
    for (int i = due.size(); i > 0; i--) {
      world.afterNanos(0, this::runNext);
    }
  }

  /** Moves this node's monotonic clock forward. */
  public void jumpClock(Duration by) {
    clockOffsetNanos += by.toNanos();
  }

  /** Makes this node's clock gain that fraction from now on, or lose it if it is negative. */
  public void driftClock(double drift) {
    long before = nowNanos();
    clockDrift = drift;
    clockOffsetNanos += before - nowNanos();
  }

  /** Makes the timers set from now on run late, as on a machine that is short of cores. */
  public void delayTimers(Duration by) {
    timerDelayNanos = by.toNanos();
  }

  /**
   * Makes the running task take that much longer. Its clock moves on, what it sends afterwards
   * leaves later, and other tasks wait.
   */
  public void work(Duration time) {
    busyUntilNanos = world.nowNanos() + busyForNanos() + time.toNanos();
  }

  private long busyForNanos() {
    return Math.max(0, busyUntilNanos - world.nowNanos());
  }

  public long messagesSent() {
    return sent;
  }

  public long messagesReceived() {
    return received;
  }

  @Override
  public long nowNanos() {
    long trueNanos = world.nowNanos() + busyForNanos();
    return trueNanos + (long) (trueNanos * clockDrift) + clockOffsetNanos;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public void execute(Runnable task) {
    if (alive) {
      due.add(task);
      world.afterNanos(0, this::runNext);
    }
  }

  @Override
  public Timer schedule(Duration delay, Runnable task) {
    Runnable[] pending = {task};
    Runnable unlessCancelled =
        () -> {
          if (pending[0] != null) {
            pending[0].run();
          }
        };
    world.afterNanos(
        (long) Math.ceil(delay.toNanos() / (1 + clockDrift)) + timerDelayNanos + busyForNanos(),
        () -> runNow(unlessCancelled));
    return () -> pending[0] = null;
  }

  @Override
  public Address self() {
    return address;
  }

  @Override
  public void send(Address to, Message message) {
    if (!lingering.isEmpty()) {
      List<Message> waiting = lingering.remove(new PeerLane(to, PeerLane.Kind.of(message)));
      if (waiting != null) {
        waiting.forEach(each -> transmit(to, each));
      }
    }
    transmit(to, message);
  }

  /** It waits for all of that time, unless another follows on its connection. */
  @Override
  public void sendWithin(Duration most, Address to, Message message) {
    if (!most.isPositive()) {
      send(to, message);
      return;
    }
    var lane = new PeerLane(to, PeerLane.Kind.of(message));
    List<Message> waiting = lingering.computeIfAbsent(lane, _ -> new ArrayList<>());
    waiting.add(message);
    schedule(
        most,
        () -> {
          if (lingering.remove(lane, waiting)) {
            waiting.forEach(each -> transmit(to, each));
          }
        });
  }

  private void transmit(Address to, Message message) {
    if (alive) {
      sent++;
      world.transmit(this, to, message, busyForNanos());
    }
  }

  boolean refusesConnections() {
    return !silent;
  }

  void receive(Address from, Supplier<Message> message) {
    received++;
    runNow(() -> deliver(from, message.get()));
  }

  /** Reports a connection that was refused or has broken. */
  public void refusedBy(Address peer) {
    runNow(() -> reportUnreachable(peer));
  }

  private void runNow(Runnable task) {
    if (alive) {
      due.add(task);
      runNext();
    }
  }

  private void runNext() {
    if (busyForNanos() > 0) {
      world.afterNanos(busyForNanos(), this::runNext);
    } else if (!paused && !due.isEmpty()) {
      world.enter(address);
      if (threads == null) {
        due.remove().run();
      } else {
        threads.within(due.remove());
      }
    }
  }
}
