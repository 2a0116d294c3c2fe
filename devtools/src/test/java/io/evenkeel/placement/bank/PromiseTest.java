package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Lopsided claims, landings, moves and the bank's messages come in any order, and nothing tries to
 * level the words. No map that a search may name ever shows a tracked word above the limit.
 */
class PromiseTest {
  private static final int SERVERS = 4;
  private static final int WORDS = 3;
  private static final long[] NONE = {};

  /** Tries one write, given the phase's favourite server and its share of gains. */
  private interface Workload {
    void write(int favourite, double gains);
  }

  private record Granted(int server, Claim claim) {}

  /** A move, whose two ends count it at different times. */
  private record Moved(long generation, int from, int to, long[] words) {}

  private SplittableRandom random = new SplittableRandom(0);
  private Servers servers = new Servers(0, new int[1]);

  /** What searches find, with every published move. */
  private int[][] truth = {};

  private final List<Granted> granted = new ArrayList<>();
  private final List<Moved> notPassed = new ArrayList<>();
  private final List<List<Runnable>> toCount = new ArrayList<>();
  private long generation;
  private long passed;
  private double worst;

  /** With 4,999 words that stand still, the rarest tracked word is one of those that change. */
  @ParameterizedTest(name = "seed {0}, from {1}, beside {2}")
  @CsvSource({"1, 0, 0", "2, 35, 0", "3, 35, 0", "4, 300, 0", "5, 90, 4999", "6, 90, 4999"})
  void thePromiseHoldsInAnyOrder(long seed, int start, int otherWords) {
    play(seed, start, otherWords, this::anyWrite);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itHoldsInAFirstLoadWhoseListingsEachHaveSeveralWords(long seed) {
    play(seed, 0, 0, (favourite, _) -> write(mostly(favourite), new Claim(severalWords(), NONE)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itHoldsWhileEditsOfOneServerTradeOneWordForAnother(long seed) {
    play(
        seed,
        300,
        0,
        (favourite, gains) -> {
          var trade = new Claim(new long[] {1}, new long[] {2});
          write(favourite, gains < 0.5 ? trade : trade.reversed());
        });
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void itHoldsWhileAnEmployersListingsAreDeletedFromAllServersButOne(long seed) {
    play(
        seed, 300, 0, (_, _) -> write(random.nextInt(1, SERVERS), new Claim(NONE, severalWords())));
  }

  /** Word 3 first falls out of the tracked ones, and then overtakes one of the others. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void itHoldsWhileAWordTrendsOnAServerThatDeletesHollowOut(long seed) {
    play(
        seed,
        90,
        WordTally.TRACKED_WORDS - 2,
        (_, _) -> {
          boolean rising = generation > 100;
          if (!rising) {
            write(random.nextInt(SERVERS), new Claim(NONE, new long[] {3}));
          } else if (random.nextBoolean()) {
            write(0, new Claim(NONE, new long[] {1, 2}));
          } else {
            write(mostly(0), new Claim(new long[] {3}, NONE));
          }
        });
  }

  private void play(long seed, int start, int otherWords, Workload workload) {
    random = new SplittableRandom(seed);
    truth = new int[SERVERS][1 + WORDS + otherWords];
    for (int[] counts : truth) {
      Arrays.fill(counts, 1_000);
      Arrays.fill(counts, 0, 1 + WORDS, start);
      toCount.add(new ArrayList<>());
    }
    servers = new Servers(seed, Arrays.stream(truth).map(int[]::clone).toArray(int[][]::new));
    servers.world.weather(
        new SimWorld.Weather(Duration.ofMillis(5), 0.1, Duration.ofMillis(300), 0, 0));
    for (int phase = 0; phase < 12; phase++) {
      int favourite = random.nextInt(SERVERS);
      double gains = random.nextDouble();
      for (int step = 0; step < 1_500; step++) {
        switch (random.nextInt(8)) {
          case 0, 1 -> workload.write(favourite, gains);
          case 2 -> move(favourite);
          case 3, 4 -> land();
          case 5, 6 -> count(random.nextInt(SERVERS));
          default -> advanceBank();
        }
        check(otherWords > 0 ? WordTally.TRACKED_WORDS - otherWords : WORDS);
      }
    }
    assertThat(worst).as("the claims reached the limit").isGreaterThan(1.24);
  }

  private void anyWrite(int favourite, double gains) {
    long[] word = {1 + random.nextInt(WORDS)};
    boolean gain = random.nextDouble() < gains;
    int server = gain && random.nextBoolean() ? favourite : random.nextInt(SERVERS);
    var claim = gain ? new Claim(word, NONE) : new Claim(NONE, word);
    if (gain || server != favourite) {
      write(server, claim);
    }
  }

  private void write(int server, Claim claim) {
    if (Arrays.stream(claim.lost()).allMatch(word -> settled(server, new long[] {word}) > 0)
        && servers.ledgers.get(server).claim(claim).isEmpty()) {
      granted.add(new Granted(server, claim));
    }
  }

  private int mostly(int favourite) {
    return random.nextBoolean() ? favourite : random.nextInt(SERVERS);
  }

  private long[] severalWords() {
    long lacking = random.nextInt(WORDS + 1);
    return LongStream.rangeClosed(1, WORDS).filter(word -> word != lacking).toArray();
  }

  /** How many listings with the word are there in every map, and are not being deleted. */
  private long settled(int server, long[] word) {
    return truth[server][(int) word[0]]
        - granted.stream().filter(each -> each.server == server).count()
        - notPassed.stream().filter(move -> move.to == server).count();
  }

  private void move(int favourite) {
    long[] word = {1 + random.nextInt(WORDS)};
    int from = random.nextInt(SERVERS);
    int to = random.nextBoolean() ? favourite : random.nextInt(SERVERS);
    Claim arrival = Claim.gaining(word);
    if (from == to
        || settled(from, word) <= 0
        || !servers.ledgers.get(to).claimForMove(arrival).isEmpty()) {
      return;
    }
    long at = ++generation;
    notPassed.add(new Moved(at, from, to, word));
    var departure = new Claim(NONE, word);
    change(from, departure, () -> servers.ledgers.get(from).moved(departure, 0, at));
    change(
        to,
        arrival,
        () -> {
          servers.ledgers.get(to).moved(arrival, 0, at);
          servers.ledgers.get(to).moveLanded(arrival, 0, at);
        });
  }

  private void land() {
    if (!granted.isEmpty()) {
      Granted next = granted.remove(random.nextInt(granted.size()));
      Ledger ledger = servers.ledgers.get(next.server);
      if (random.nextInt(10) == 0) {
        ledger.cancel(next.claim);
      } else {
        change(
            next.server,
            next.claim,
            () -> {
              ledger.written(next.claim, 0, 0);
              ledger.landed(next.claim, 0, 0);
            });
      }
    }
  }

  /** Searches see the change now, and the server counts it later. */
  private void change(int server, Claim change, Runnable tellLedger) {
    Servers.apply(truth[server], change);
    toCount
        .get(server)
        .add(
            () -> {
              Servers.apply(servers.counts[server], change);
              tellLedger.run();
            });
  }

  private void count(int server) {
    toCount.get(server).forEach(Runnable::run);
    toCount.get(server).clear();
    servers.all.get(server).departedBy = generation;
    long named = passed;
    servers.all.get(server).teller.pass(named, _ -> named);
  }

  private void advanceBank() {
    if (random.nextInt(4) == 0) {
      passed = random.nextLong(passed, generation + 1);
      notPassed.removeIf(move -> move.generation <= passed);
    }
    servers.world.runFor(Duration.ofMillis(random.nextInt(40)));
  }

  private void check(int tracked) {
    int[][] seen =
        Arrays.stream(truth).map(all -> Arrays.copyOf(all, 1 + WORDS)).toArray(int[][]::new);
    check(seen, tracked);
    for (Moved move : notPassed.reversed()) {
      seen[move.from][(int) move.words[0]]++;
      seen[move.to][(int) move.words[0]]--;
      check(seen, tracked);
    }
  }

  private void check(int[][] seen, int tracked) {
    WordTally tally =
        Arrays.stream(seen)
            .map(own -> WordTally.of(0, own))
            .reduce(WordTally.NONE, WordTally::merge);
    long[] sums = Arrays.stream(tally.sums()).skip(1).sorted().toArray();
    for (int word = 1; word <= WORDS; word++) {
      if (tally.mean(word) >= 32 && tally.sums()[word] >= sums[WORDS - tracked]) {
        worst = Math.max(worst, tally.ratio(word));
      }
    }
    assertThat(worst).isLessThanOrEqualTo(Caps.LIMIT + 1e-9);
  }
}
