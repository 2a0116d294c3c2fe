package io.evenkeel.fanout;

import io.evenkeel.fanout.Protocol.AskShares;
import io.evenkeel.fanout.Protocol.Reply;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.Layout;
import io.evenkeel.map.LocalCoordinator;
import io.evenkeel.query.plan.Node;
import io.evenkeel.query.plan.Plan;
import io.evenkeel.query.result.AnswerWriter;
import io.evenkeel.query.result.Glossary;
import io.evenkeel.query.result.PackedAnswers;
import io.evenkeel.query.result.Partial;
import io.evenkeel.runtime.Address;
import io.evenkeel.sim.SimNode;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;

/**
 * Predicts the tail of a cluster of any size: the real routers' and relays' fan-out, over simulated
 * machines of two cores whose costs are those measured on 48. See journal/forecast.md.
 *
 * <p>Arguments: servers, routers, the most servers asked directly, the median machine's µs for a
 * search, the spread of machines' speeds (the deviation of the logarithm), and then rates.
 */
public final class Forecast {
  /** One job stands for this many searches, to save the simulator's time. */
  private static final int SEARCHES_PER_JOB = 8;

  private static final double FRAME_MICROS = 400;
  private static final double FRAME_SPREAD = 0.3;

  /** What covering adds to a server's search: once, and for each share. */
  private static final double COVERING = 0.25;

  private static final double COVERED_SHARE = 0.04;

  /** What an asker spends on each request and its reply, and on merging each answer in it. */
  private static final double MESSAGE_MICROS = 70;

  private static final double MERGE_MICROS = 1.2;

  /** Each machine stops about once in this many seconds, for about this long. */
  private static final double STALL_PERIOD_SECONDS = 2;

  private static final double STALL_MICROS = 10_000;

  /** HTTP and the reading of hits, which are not simulated, add this to p99. */
  private static final int OUTSIDE_MILLIS = 30;

  private static final int WARM_SECONDS = 2;
  private static final int MEASURED_SECONDS = 3;

  private final SimWorld world = new SimWorld(1);
  private final RandomGenerator random = world.random();
  private final Map<Address, Machine> machines = new HashMap<>();
  private final List<FanOut> routers = new ArrayList<>();
  private final ClusterMap map;

  private final class Machine {
    final SimNode node;
    final double slowness;
    final Glossary glossary = new Glossary();
    final long[] coreFreeAtNanos = new long[2];

    Machine(Address address, double slowness) {
      node = world.boot(address);
      this.slowness = slowness;
      machines.put(address, this);
    }

    /** Queues work for the core that is free first, and returns how long until it is done. */
    Duration occupy(double micros) {
      int core = coreFreeAtNanos[0] <= coreFreeAtNanos[1] ? 0 : 1;
      coreFreeAtNanos[core] =
          Math.max(coreFreeAtNanos[core], world.nowNanos()) + (long) (micros * slowness * 1e3);
      return Duration.ofNanos(coreFreeAtNanos[core] - world.nowNanos());
    }

    void stallNowAndThen() {
      world.after(
          micros(random.nextExponential() * STALL_PERIOD_SECONDS * 1e6),
          () -> {
            double micros = random.nextExponential() * STALL_MICROS;
            node.work(micros(micros * slowness));
            var _ = occupy(micros).plus(occupy(micros));
            stallNowAndThen();
          });
    }

    CompletableFuture<Reply> answer(int self, AskShares ask, double searchMicros) {
      int jobs = ask.frame().jobs().size();
      Machine asker = machines.get(ask.frame().sender());
      double askerMicros = MESSAGE_MICROS + jobs * SEARCHES_PER_JOB * MERGE_MICROS;
      asker.node.work(micros(askerMicros / 2)); // Its network and its loop are two threads.
      var _ = asker.occupy(askerMicros);

      long covers = ask.shares().stream().filter(share -> share.owner() != self).count();
      double parts =
          (covers < ask.shares().size() ? 1 : COVERING)
              + (covers > 0 ? COVERING + covers * COVERED_SHARE : 0);
      double luck = Math.exp(FRAME_SPREAD * random.nextGaussian());
      var writer = new AnswerWriter(glossary);
      for (int i = 0; i < jobs; i++) {
        writer.begin(Plan.of(Node.ALL, 0));
        writer.write(Partial.EMPTY);
        writer.end();
      }
      PackedAnswers answers = writer.finish();
      var reply =
          new Reply(
              answers.bytes(),
              glossary.beyond(ask.known()),
              List.of(),
              new Coverage(List.of(), false, 0, self),
              map.version(),
              Load.UNKNOWN);
      return node.after(
              occupy(FRAME_MICROS + jobs * SEARCHES_PER_JOB * searchMicros * parts * luck))
          .thenApply(_ -> reply);
    }
  }

  private Forecast(int servers, int routerCount, int direct, double searchMicros, double spread) {
    world.encodeMessages(false);
    world.weather(new SimWorld.Weather(Duration.ofMillis(4), 0, Duration.ZERO, 0, 0));
    map = Layout.example(servers, 4 * servers, 3, 1);
    var maps = new LocalCoordinator(map, world::nowNanos);
    for (var server : map.servers()) {
      var machine = new Machine(server.address(), Math.exp(spread * random.nextGaussian()));
      machine
          .node
          .calls()
          .serve(
              AskShares.class,
              Runnable::run,
              ask -> machine.answer(server.id(), ask, searchMicros));
      Relay.serve(machine.node, machine.node.calls(), maps);
      machine.stallNowAndThen();
    }
    for (int i = 0; i < routerCount; i++) {
      SimNode node = new Machine(new Address("router", i), 1).node;
      routers.add(new FanOut(node, node.calls(), maps, Lane.CHEAP, direct));
    }
  }

  public static void main(String[] args) {
    for (String rate : List.of(args).subList(5, args.length)) {
      var forecast =
          new Forecast(
              Integer.parseInt(args[0]),
              Integer.parseInt(args[1]),
              Integer.parseInt(args[2]),
              Double.parseDouble(args[3]),
              Double.parseDouble(args[4]));
      var _ = forecast.offer(Double.parseDouble(rate), WARM_SECONDS);
      Histogram millis = forecast.offer(Double.parseDouble(rate), MEASURED_SECONDS);
      forecast.world.runFor(FanOut.LONGEST_WAIT);
      System.out.printf(
          "%s/s: p99 %d ms%n", rate, millis.getValueAtPercentile(99) + OUTSIDE_MILLIS);
    }
  }

  /** The jobs differ only so that none is taken for a repeat. */
  private Histogram offer(double perSecond, int seconds) {
    var millis = new Histogram(2);
    long endNanos = world.nowNanos() + Duration.ofSeconds(seconds).toNanos();
    for (int i = 0; world.nowNanos() < endNanos; i++) {
      long startNanos = world.nowNanos();
      var _ =
          routers
              .get(random.nextInt(routers.size()))
              .search(
                  Job.inFull(Plan.of(Node.ALL, i % 10_000)),
                  1,
                  map,
                  Scope.ALL,
                  startNanos + FanOut.LONGEST_WAIT.toNanos())
              .thenRun(() -> millis.recordValue((world.nowNanos() - startNanos) / 1_000_000));
      world.runFor(micros(random.nextExponential() * SEARCHES_PER_JOB / perSecond * 1e6));
    }
    return millis;
  }

  private static Duration micros(double micros) {
    return Duration.ofNanos((long) (micros * 1e3));
  }
}
