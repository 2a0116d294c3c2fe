package io.evenkeel.tools.verify.clients;

import io.evenkeel.runtime.Wait;
import io.evenkeel.tools.verify.history.AnchorQuestion;
import io.evenkeel.tools.verify.history.AnchorQuestion.Shape;
import io.evenkeel.tools.verify.history.BlockKind;
import io.evenkeel.tools.verify.history.WriteIntent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** All the clients, each on its own thread, until it is closed. */
public final class ClientThreads implements AutoCloseable {
  private static final Duration WRITE_PAUSE = Duration.ofMillis(100);
  private static final Duration READ_PAUSE = Duration.ofMillis(25);
  private static final Duration BALLAST_PAUSE = Duration.ofSeconds(6);
  private static final Duration REPLAY_PAUSE = Duration.ofSeconds(10);
  private static final Duration POST_PAUSE = Duration.ofSeconds(2);
  private static final Duration FIELD_PAUSE = Duration.ofSeconds(4);
  private static final Duration LOOK_PAUSE = Duration.ofMillis(200);
  private static final Duration REAP_PAUSE = Duration.ofMillis(300);
  private static final Duration PAGE_PAUSE = Duration.ofMillis(250);

  /** More frequent refreshes would hide an index that lags by over 2 s. */
  private static final Duration SWEEP_PAUSE = Duration.ofSeconds(2);

  private static final int RACERS = 3;
  private static final int REPEATS = 10;
  private static final int GUEST_SLOWDOWN = 20;
  private static final int LARGEST_EXPORT_PAGE = 1_500;
  private static final List<Integer> PAGE_SIZES = List.of(0, 10, 10, 150);
  private static final List<Shape> SHAPES = List.of(Shape.values());

  private final Session session;
  private final SplittableRandom seeds;
  private final List<CompletableFuture<Void>> clients = new ArrayList<>();
  private @Nullable Migrator migrator;
  private volatile boolean closed;
  private volatile boolean hushed;

  private ClientThreads(Session session, long seed) {
    this.session = session;
    this.seeds = new SplittableRandom(seed);
  }

  /** Loads the first listings and starts so many clients of each kind. */
  public static ClientThreads start(Session session, int clients, long seed) {
    var population = new Population(session);
    population.prepareIndex();
    var workload = new ClientThreads(session, seed);
    var observer = new Observer(session);
    workload.keep(workload.rarerAsGuest(LOOK_PAUSE), _ -> observer.look());
    population.load();
    IntStream.range(0, clients).forEach(workload::startEditorAndReaders);
    workload.startTheRest(population);
    return workload;
  }

  /** Starts clients that delete the index, create it again, and read it through every router. */
  public static ClientThreads recreating(Session session, long seed) {
    var workload = new ClientThreads(session, seed);
    var demolisher = new Demolisher(session);
    workload.keep(Duration.ZERO, demolisher::step);
    IntStream.range(0, session.routers().count())
        .forEach(router -> workload.keep(READ_PAUSE, _ -> demolisher.read(router)));
    return workload;
  }

  /** For requests that give work to every server of what may be a very large cluster. */
  private Duration rarerAsGuest(Duration pause) {
    return session.listings().isGuest() ? pause.multipliedBy(GUEST_SLOWDOWN) : pause;
  }

  private void startEditorAndReaders(int number) {
    var editor = new Editor(session, number, seeds.split());
    int router = number % session.routers().count();
    int other = (number + 1) % session.routers().count();
    String hotBlock = editor.begin();
    keepWriting(WRITE_PAUSE, _ -> editor.step());
    keep(READ_PAUSE, random -> read(other, hotBlock, random));
    keep(READ_PAUSE, random -> takeCensus(router, random));
  }

  private void startTheRest(Population population) {
    var graveyard = new Graveyard(session);
    graveyard.dig();
    keepWriting(REPLAY_PAUSE, _ -> graveyard.replay());
    keepWriting(rarerAsGuest(SWEEP_PAUSE), new Sweeper(session)::step);
    keepWriting(rarerAsGuest(REAP_PAUSE), new Reaper(session)::step);
    keepWriting(WRITE_PAUSE, population::touchAnchors);
    keepWriting(rarerAsGuest(WRITE_PAUSE), new Repeater(session)::step);
    var racer = new Racer(session);
    var clicker = new Clicker(session);
    for (int number = 0; number < RACERS; number++) {
      int router = number % session.routers().count();
      keepWriting(rarerAsGuest(WRITE_PAUSE), random -> racer.step(router, random));
      keepWriting(rarerAsGuest(WRITE_PAUSE), random -> clicker.step(router, random));
    }
    var pioneer = new Pioneer(session);
    keepWriting(rarerAsGuest(POST_PAUSE), pioneer::postListings);
    keep(WRITE_PAUSE, pioneer::read);
    if (!session.listings().isGuest()) {
      keepWriting(FIELD_PAUSE, pioneer::addField);
      keepWriting(BALLAST_PAUSE, population::shiftBallast);
      startMigrator();
      var exporter = new Exporter(session);
      keep(PAGE_PAUSE, random -> exporter.step(random.nextInt(1, LARGEST_EXPORT_PAGE)));
    }
  }

  private void startMigrator() {
    var started = new Migrator(session);
    started.load();
    migrator = started;
    keepWriting(WRITE_PAUSE, started::step);
    keep(READ_PAUSE, started::read);
  }

  /** Stops or resumes the writers, so that a scripted write can be the very last. */
  public void hush(boolean on) {
    hushed = on;
  }

  @Override
  public void close() {
    closed = true;
    clients.forEach(CompletableFuture::join);
    if (migrator != null) {
      migrator.end();
    }
  }

  private void read(int router, String hotBlock, SplittableRandom random) {
    List<String> blocks =
        session.blocks().stream().filter(each -> BlockKind.of(each) == BlockKind.PLAIN).toList();
    String block = random.nextInt(3) == 0 ? hotBlock : blocks.get(random.nextInt(blocks.size()));
    if (random.nextInt(3) == 0) {
      session.get(router, block);
    } else {
      int shade = random.nextInt(WriteIntent.ANY_SHADE, WriteIntent.SHADES);
      repeatAtTimes(random, () -> session.search(router, block, shade));
      if (random.nextInt(4) == 0) {
        session.count(router, block, shade, random.nextBoolean());
      }
    }
  }

  private void takeCensus(int router, SplittableRandom random) {
    int slice = random.nextInt(3) == 0 ? random.nextInt(AnchorQuestion.SLICES) : AnchorQuestion.ALL;
    int size = PAGE_SIZES.get(random.nextInt(PAGE_SIZES.size()));
    Shape shape = SHAPES.get(random.nextInt(SHAPES.size()));
    var question =
        new AnchorQuestion(session.listings().anchors(), slice, size, random.nextBoolean(), shape);
    boolean strict = random.nextInt(10) == 0;
    repeatAtTimes(random, () -> session.census(router, question, strict));
  }

  /** Servers remember the answer to a search that keeps coming, and must forget it in time. */
  private void repeatAtTimes(SplittableRandom random, Runnable search) {
    int times = random.nextInt(REPEATS) == 0 ? REPEATS : 1;
    for (int i = 0; i < times && !closed; i++) {
      search.run();
    }
  }

  private void keepWriting(Duration pause, Consumer<SplittableRandom> step) {
    keep(
        pause,
        random -> {
          if (!hushed) {
            step.accept(random);
          }
        });
  }

  private void keep(Duration pause, Consumer<SplittableRandom> step) {
    SplittableRandom random = seeds.split();
    Runnable client =
        () -> {
          while (!closed) {
            step.accept(random);
            Wait.sleep(pause.multipliedBy(random.nextInt(50, 150)).dividedBy(100));
          }
        };
    clients.add(CompletableFuture.runAsync(client, Thread::startVirtualThread));
  }
}
