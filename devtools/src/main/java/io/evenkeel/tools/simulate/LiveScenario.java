package io.evenkeel.tools.simulate;

import com.fasterxml.jackson.databind.JsonNode;
import io.evenkeel.tools.client.Request;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The simulator's scenarios, as far as a client can bring them about. */
enum LiveScenario {
  /** Creates the index and fills it. The others need this to have run. */
  LOAD,
  STEADY,
  HERDING,
  RISING,
  RISING_BY_EDITS,
  HOLLOWING,
  EXPIRY,
  /** This and the next six are described in {@link Upheavals}. */
  EMPLOYER,
  PURGE,
  LOPSIDED_WORD,
  LOPSIDED_PURGE,
  CITY,
  RESTART,
  GROWTH,
  /** Times searches for a word of which one server was given twice its share. */
  HOT_WORD,

  /** Keeps up mixed writes while someone kills or adds servers, until the cluster has settled. */
  WATCH,

  /** Drains the newest fifth of the servers, which undoes adding a quarter. */
  DRAIN;

  /** Tells whoever is to kill or add servers that it is time. */
  static final String CUE = "The cluster may change now.";

  private static final int LOAD_BULK = 500;
  private static final int LOAD_CONNECTIONS = 32;
  private static final int AFTER_LOAD_SECONDS = 5;

  /** Bursts draw from this many texts, so that a second run does not find their words common. */
  private static final int TEMPLATES = 1_000_000;

  private static final int STEADY_SECONDS = 45;
  private static final int WARM_SECONDS = 10;
  private static final int QUIET_SECONDS = 15;
  private static final int PATIENCE_SECONDS = 1_800;

  /**
   * The size of a run.
   *
   * @param servers the names of the servers that are up
   */
  record Setting(List<String> servers, long listings, int writesPerSecond) {
    double secondsFor(double shareOfListings) {
      return shareOfListings * listings / writesPerSecond;
    }
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  /** Plays the scenario, and returns a note on it. */
  String play(LiveRun run, Setting setting) {
    LiveWrites writes = run.writes;
    switch (this) {
      case LOAD -> {
        return load(run, setting);
      }
      case STEADY -> {
        run.keepWriting(setting.writesPerSecond(), writes::mixed);
        run.watchFor(STEADY_SECONDS);
      }
      case HERDING -> bursts(run, setting);
      case RISING -> {
        return rise(run, setting, (bulk, word) -> writes.add(bulk, Texts.PLAIN, word));
      }
      case RISING_BY_EDITS -> {
        return rise(run, setting, writes::edit);
      }
      case HOLLOWING -> hollow(run, setting);
      case EXPIRY -> expire(run, setting);
      case EMPLOYER -> {
        return new Upheavals(run, setting).employer();
      }
      case PURGE -> {
        return new Upheavals(run, setting).purge();
      }
      case LOPSIDED_WORD -> {
        return new Upheavals(run, setting).lopsidedWord();
      }
      case LOPSIDED_PURGE -> {
        return new Upheavals(run, setting).lopsidedPurge();
      }
      case CITY -> {
        return new Upheavals(run, setting).city();
      }
      case RESTART -> {
        return new Upheavals(run, setting).restart();
      }
      case GROWTH -> {
        return new Upheavals(run, setting).growth();
      }
      case HOT_WORD -> {
        return HotWord.play(run, setting);
      }
      case WATCH, DRAIN -> {
        return settle(run, setting, this == DRAIN ? setting.servers().size() / 5 : 0);
      }
    }
    return "";
  }

  private static String load(LiveRun run, Setting setting) {
    run.cluster.client().send(Request.put(LiveListings.INDEX, LiveListings.DEFINITION)).orThrow();
    try (var threads = Executors.newFixedThreadPool(LOAD_CONNECTIONS)) {
      var all =
          CompletableFuture.allOf(
              LongStream.iterate(0, from -> from < setting.listings(), from -> from + LOAD_BULK)
                  .mapToObj(
                      from ->
                          CompletableFuture.runAsync(
                              () ->
                                  run.writes.load(
                                      from, Math.min(from + LOAD_BULK, setting.listings())),
                              threads))
                  .toArray(CompletableFuture[]::new));
      run.watchUntil(all::isDone);
      all.join();
    }
    double loaded = run.seconds();
    run.watchFor(AFTER_LOAD_SECONDS);
    return String.format(Locale.ROOT, "loaded in %.1f s", loaded);
  }

  private static void expire(LiveRun run, Setting setting) {
    double left = 0.4 * run.cluster.get(LiveListings.INDEX + "/_count").path("count").asLong();
    run.keepWriting(setting.writesPerSecond(), run.writes::expire);
    run.watchUntil(() -> run.writes.allExpired() || run.cluster.listings() <= left);
  }

  private static void bursts(LiveRun run, Setting setting) {
    var kind = new AtomicInteger(Texts.PLAIN);
    run.keepWriting(setting.writesPerSecond(), bulk -> run.writes.add(bulk, kind.get(), ""));
    for (int burst = 0; burst < Scenario.BURSTS; burst++) {
      kind.set(Texts.FIRST_TEMPLATE + ThreadLocalRandom.current().nextInt(TEMPLATES));
      run.watchFor(Scenario.BURST_TICKS);
      kind.set(Texts.PLAIN);
      run.watchFor(2 * Scenario.BURST_TICKS);
    }
  }

  private static String rise(
      LiveRun run, Setting setting, BiConsumer<StringBuilder, String> write) {
    String word = "rising" + System.currentTimeMillis();
    run.keepWriting(
        setting.writesPerSecond(),
        bulk -> write.accept(bulk, run.writes.chance() < Scenario.RISING_SHARE ? word : ""));
    double end = setting.secondsFor(Scenario.RISEN_SHARE / Scenario.RISING_SHARE);
    run.watchUntil(() -> run.seconds() > end || run.cluster.word(word).path("steered").asBoolean());
    double steered = run.seconds();
    run.watchFor(end - steered);
    boolean tracked = run.cluster.word(word).path("tracked").asBoolean();
    return String.format(
        Locale.ROOT, "steered within %.0f s, %stracked at the end", steered, tracked ? "" : "not ");
  }

  private static void hollow(LiveRun run, Setting setting) {
    List<String> all = setting.servers();
    List<String> victims =
        IntStream.range(0, all.size()).filter(i -> i % 10 == 0).mapToObj(all::get).toList();
    int each = setting.writesPerSecond() / victims.size();
    run.every(
        Duration.ofSeconds(1), () -> victims.forEach(server -> run.writes.hollow(server, each)));
    run.watchFor(setting.secondsFor(0.08));
  }

  /** The searches from before the change are summed up apart, as the usual to compare with. */
  private static String settle(LiveRun run, Setting setting, int toDrain) {
    run.keepWriting(setting.writesPerSecond(), run.writes::mixed);
    run.keepWritingSingly(TickWrites.WRITES_PER_SERVER);
    run.watchFor(WARM_SECONDS);
    run.searches.startAgain();
    run.watchFor(STEADY_SECONDS);
    String usual = run.searches.startAgain();
    run.log(CUE);
    for (String server : setting.servers().reversed().subList(0, toDrain)) {
      run.cluster
          .client()
          .send(Request.post("/_evenkeel/drain/" + Request.escape(server)))
          .orThrow();
    }
    run.watchUntil(
        () -> !LiveCluster.servers(run.cluster.status(), "up").equals(setting.servers()));
    double start = run.seconds();
    run.watchFor(2);
    run.watchUntil(() -> isWhole(run.cluster.status()) || run.seconds() > PATIENCE_SECONDS);
    double whole = run.seconds() - start;
    run.watchFor(QUIET_SECONDS);
    run.watchUntil(
        () ->
            run.seconds() > PATIENCE_SECONDS
                || (run.secondsSinceLastMove() > 3 && isWhole(run.cluster.status())));
    return String.format(
        Locale.ROOT,
        "before: %s; %d to %d servers, groups whole after %.0f s, settled after %.0f s",
        usual,
        setting.servers().size(),
        LiveCluster.servers(run.cluster.status(), "up").size(),
        whole,
        run.seconds() - run.secondsSinceLastMove() - start);
  }

  private static boolean isWhole(JsonNode status) {
    return status.path("health").asText().equals("green")
        && LiveCluster.servers(status, "draining").isEmpty();
  }
}
