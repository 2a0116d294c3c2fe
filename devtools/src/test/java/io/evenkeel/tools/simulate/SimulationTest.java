package io.evenkeel.tools.simulate;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.WordTally;
import java.io.StringReader;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.xml.sax.InputSource;

/** Each failure appears with the naive method and not with the product's, on a small cluster. */
class SimulationTest {
  private static final long SEED = 1;
  private static final Scenario.Size SIZE = new Scenario.Size(24, 12_000);
  private static final World LOADED = loaded();
  private static final Map<Scenario, Bulk> BULKS = new EnumMap<>(Scenario.class);

  private static World loaded() {
    World world = World.empty(SIZE.servers(), SEED);
    new Simulation(world, Method.NO_MOVES).load((long) SIZE.servers() * SIZE.listingsPerServer());
    return world;
  }

  private static RunResult play(Scenario scenario, Method method, World world) {
    return scenario.play(new Simulation(world, method), SIZE, SEED);
  }

  @Test
  void aLoadedClusterTracksAllWordsWithinThePromiseAndASeedRepeats() {
    RunResult outcome = play(Scenario.STEADY, Method.EVENKEEL, LOADED.copy());

    assertThat(outcome.tracked()).isEqualTo(5_000);
    assertThat(outcome.peak()).isLessThan(RunResult.PROMISE);
    assertThat(play(Scenario.STEADY, Method.EVENKEEL, LOADED.copy())).isEqualTo(outcome);
  }

  @Test
  void aLostServersListingsStayLevelOnlyWhenReplacedOneByOne() {
    World world = LOADED.copy();
    RunResult outcome = play(Scenario.ZONE_LOSS, Method.EVENKEEL, world);

    assertThat(outcome.peak()).isLessThan(RunResult.PROMISE);
    assertThat(totals(world)).containsOnlyOnce(0);
    assertThat(play(Scenario.ZONE_LOSS, Method.WHOLE_SHARES, LOADED.copy()).peak())
        .isGreaterThan(RunResult.PROMISE);
  }

  @Test
  void newServersBreakThePromiseOnlyWhileTheyAreNamedAsFilling() {
    RunResult outcome = play(Scenario.GROW_AND_DRAIN, Method.EVENKEEL, LOADED.copy());

    assertThat(outcome.peak()).isGreaterThan(RunResult.PROMISE);
    assertThat(outcome.filling()).hasSizeLessThan(120);
    assertThat(
            IntStream.range(0, outcome.ratios().size())
                .filter(second -> outcome.ratios().get(second) > RunResult.PROMISE))
        .isSubsetOf(outcome.filling());
  }

  @Test
  void expiryStaysLevelOnlyWithMoves() {
    TickWrites expiry = TickWrites.of(0, 0, SIZE.writes() * 3);
    var with = new Simulation(LOADED.copy(), Method.EVENKEEL);
    var without = new Simulation(LOADED.copy(), Method.NO_MOVES);

    with.run(80, expiry);
    without.run(80, expiry);

    assertThat(with.finish("").peak()).isLessThan(RunResult.PROMISE);
    assertThat(without.finish("").peak()).isGreaterThan(RunResult.PROMISE);
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_LOAD", "EMPLOYER", "PURGE"})
  void bulksKeepThePromiseOnlyIfWritesCanWait(Scenario scenario) {
    Bulk bulk = BULKS.computeIfAbsent(scenario, Bulk::play);

    assertThat(bulk.withWaits.peak()).isLessThanOrEqualTo(RunResult.PROMISE);
    assertThat(bulk.without.peak()).isGreaterThan(RunResult.PROMISE);
  }

  @ParameterizedTest
  @EnumSource(names = {"FIRST_LOAD", "EMPLOYER", "PURGE"})
  void bulksEndWithinHalfAMinute(Scenario scenario) {
    Bulk bulk = BULKS.computeIfAbsent(scenario, Bulk::play);

    assertThat(bulk.withWaits.ratios().size()).as("seconds taken").isLessThan(30);
  }

  private record Bulk(RunResult withWaits, RunResult without) {
    static Bulk play(Scenario scenario) {
      var small = new Scenario.Size(6, 6_000);
      World world = World.empty(small.servers(), SEED);
      new Simulation(world, Method.NO_MOVES)
          .load(scenario == Scenario.FIRST_LOAD ? 0 : small.listings(1));
      return new Bulk(
          scenario.play(new Simulation(world.copy(), Method.EVENKEEL), small, SEED),
          scenario.play(new Simulation(world, Method.NO_WAITS), small, SEED));
    }
  }

  @Test
  void aRisingWordIsSteeredWithinFiveSeconds() {
    var run = new Simulation(LOADED.copy(), Method.EVENKEEL);

    run.run(5, TickWrites.of(0, SIZE.writes(), 0).with(Texts.RISING, Scenario.RISING_SHARE));

    assertThat(run.risingSteeredAt()).isBetween(0, 4);
  }

  /** It rises so slowly that its counts alone would not keep it on the list. */
  @Test
  void aRisingWordStaysSteeredFromMinuteToMinute() {
    var run = new Simulation(LOADED.copy(), Method.EVENKEEL);
    TickWrites rising =
        TickWrites.of(SIZE.writes() / 8, 0, 0).with(Texts.RISING, Scenario.RISING_SHARE);
    run.run(15, rising);

    while (run.now() < 200) {
      run.run(1, rising);
      assertThat(run.steersRisingWord()).as("steered at %d s", run.now()).isTrue();
    }
  }

  @Test
  void aRisingWordIsLevelBeforeItIsTracked() {
    World world = LOADED.copy();
    var run = new Simulation(world, Method.EVENKEEL);

    run.run(110, TickWrites.of(SIZE.writes(), 0, 0).with(Texts.RISING, Scenario.RISING_SHARE));

    WordTally all = world.counts().tally(IntStream.range(0, SIZE.servers()).toArray());
    assertThat(all.ratio(Texts.RISING_WORD)).isLessThan(1.2);
    assertThat(all.sums()[Texts.RISING_WORD]).isLessThan(WordTally.ofRarestTracked(all.sums()));
  }

  @Test
  void aChartIsWellFormedWithALinePerMethod() throws Exception {
    var ours = new RunResult("Ours", List.of(1.1, 1.2), Set.of(), 1, 0, "");
    var theirs = new RunResult("Theirs", List.of(0.0, 2.6, 1.4), Set.of(), 1, 0, "");

    String svg = Chart.draw("Title", "Small.", List.of(ours, theirs));

    var parser = DocumentBuilderFactory.newInstance().newDocumentBuilder();
    var chart = parser.parse(new InputSource(new StringReader(svg)));
    assertThat(chart.getElementsByTagName("polyline").getLength()).isEqualTo(2);
    assertThat(svg).contains("Theirs, peak 2.60x");
  }

  private static int[] totals(World world) {
    return IntStream.range(0, SIZE.servers())
        .map(server -> world.counts().of(server, new int[] {Texts.EVERY})[0])
        .toArray();
  }
}
