package io.evenkeel.vitals;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.evenkeel.fanout.Lane;
import io.evenkeel.fanout.SearchWork;
import io.evenkeel.runtime.Loop;
import io.evenkeel.store.StoreFigures;
import io.evenkeel.tree.Gathered;
import io.evenkeel.tree.Question;
import io.evenkeel.tree.SharedWork;
import io.evenkeel.tree.Tree;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/** Keeps a server's vitals, and gives them to whoever asks the tree. */
public final class VitalsMeter {
  /** A stall is time by which a tick came late. Less than a tick's worth is ordinary waiting. */
  private static final Duration TICK = Duration.ofMillis(50);

  /**
   * Without searches a short stall harms nobody, and ticks would be a tenth of the server's CPU.
   */
  private static final Duration IDLE_TICK = Duration.ofMillis(500);

  private static final Duration READING_PERIOD = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofMillis(1_500);

  /** Where the figures come from. */
  public record Sources(
      Function<Lane, SearchWork> work,
      Supplier<Resources> resources,
      Supplier<StoreFigures> store) {}

  record Ask() implements Question<Answer> {}

  /** By server id. */
  record Answer(Map<Integer, Vitals> vitals) {
    static Answer in(Gathered<Answer> gathered) {
      return Objects.requireNonNullElse(gathered.answer(), new Answer(Map.of()));
    }

    Answer plus(Answer other) {
      var all = new HashMap<>(vitals);
      all.putAll(other.vitals);
      return new Answer(all);
    }
  }

  private record Counters(SearchWork cheap, SearchWork costly, long stalledNanos) {}

  private final Loop loop;
  private final Sources sources;
  private final RateWindow<Counters> own;

  private long dueNanos;
  private long searches;
  private boolean searched = true;
  private long stalledNanos;

  private VitalsMeter(Loop loop, Sources sources) {
    this.loop = loop;
    this.sources = sources;
    dueNanos = loop.nowNanos();
    own = new RateWindow<>(loop, counters());
  }

  /** The loop must have little else to do, or its own backlog would count as a stall. */
  public static void start(int self, Loop loop, Tree tree, SharedWork shared, Sources sources) {
    var meter = new VitalsMeter(loop, sources);
    meter.keepTicking();
    loop.every(READING_PERIOD, meter::read);
    tree.register(
        Ask.class,
        loop,
        _ -> completedFuture(new Answer(Map.of(self, meter.vitals()))),
        Answer::plus);
    shared.serve(new Ask(), () -> tree.gatherFrom(self, new Ask(), TIMEOUT).thenApply(Answer::in));
  }

  private void keepTicking() {
    tick();
    Duration pause = searched ? TICK : IDLE_TICK;
    dueNanos = loop.nowNanos() + pause.toNanos();
    loop.schedule(pause, this::keepTicking);
  }

  private void tick() {
    long lateNanos = loop.nowNanos() - dueNanos;
    if (lateNanos > TICK.toNanos()) {
      stalledNanos += lateNanos;
      dueNanos += lateNanos;
    }
  }

  private void read() {
    tick(); // A stall that has just ended belongs to this reading.
    Counters now = counters();
    searched = now.cheap.searches() + now.costly.searches() > searches;
    searches = now.cheap.searches() + now.costly.searches();
    own.add(now);
  }

  private Counters counters() {
    return new Counters(
        sources.work().apply(Lane.CHEAP), sources.work().apply(Lane.COSTLY), stalledNanos);
  }

  private Vitals vitals() {
    double cheap = own.perSecond(at -> at.cheap.searches());
    return new Vitals(
        cheap + own.perSecond(at -> at.costly.searches()),
        own.perSecond(at -> at.cheap.coverSearches() + at.costly.coverSearches()),
        cheap == 0 ? 0 : own.perSecond(at -> at.cheap.cpuNanos()) / cheap / 1e3,
        own.perSecond(at -> at.costly.cpuNanos()) / 1e9,
        own.perSecond(at -> at.cheap.droppedFrames() + at.costly.droppedFrames()),
        own.perSecond(Counters::stalledNanos) / 1e9,
        sources.resources().get(),
        sources.store().get());
  }
}
