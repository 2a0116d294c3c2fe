package io.evenkeel.placement.bank;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Caps;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.WordTally;
import io.evenkeel.sim.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Clients pile words on one server and take them off the others, with all the room that they can
 * get. Meanwhile a replaced root goes on beside its successor, messages are lost, repeated and
 * reordered, servers restart or are added, and leaders fail with claims granted.
 */
class PromiseUnderFaultsTest {
  private static final int WORDS = 3;

  private record Granted(int server, Claim claim) {}

  private SplittableRandom random = new SplittableRandom(0);
  private Servers servers = new Servers(0, new int[1]);
  private final List<Granted> granted = new ArrayList<>();
  private int tracked;

  /** With 4,999 words that stand still, the rarest tracked word is one of those that change. */
  @ParameterizedTest(name = "seed {0}, {1} servers, from {2}, beside {3}")
  @CsvSource({
    "1, 3, 0, 0, 40000",
    "2, 3, 35, 0, 40000",
    "3, 3, 100, 0, 40000",
    "4, 3, 300, 0, 40000",
    "5, 3, 90, 4999, 3000",
    "6, 3, 90, 4999, 3000",
    "7, 30, 35, 0, 40000",
    "8, 30, 100, 0, 40000"
  })
  void thePromiseHolds(long seed, int size, int start, int otherWords, int steps) {
    random = new SplittableRandom(seed);
    tracked = otherWords > 0 ? WordTally.TRACKED_WORDS - otherWords : WORDS;
    int[][] counts = new int[size][1 + WORDS + otherWords];
    for (int[] own : counts) {
      Arrays.fill(own, 1_000_000);
      Arrays.fill(own, 0, 1 + WORDS, start);
    }
    servers = new Servers(seed, counts);
    servers.world.weather(
        new SimWorld.Weather(Duration.ofMillis(5), 0.1, Duration.ofMillis(400), 0.05, 0.125));
    double worst = 0;
    for (int added = 0; added < 3; added++) {
      double gains = 0;
      for (int step = 0; step < steps; step++) {
        gains = step % 100 == 0 ? random.nextInt(3) / 2.0 : gains;
        step(gains);
        worst = Math.max(worst, ratio());
        assertThat(worst).isLessThanOrEqualTo(Caps.LIMIT + 1e-9);
      }
      addServer();
    }
    assertThat(worst).as("the claims reached the limit").isGreaterThan(1.24);
  }

  private void step(double gains) {
    int dice = random.nextInt(200);
    if (dice < 1) {
      restart(anyServer());
    } else if (dice < 2) {
      servers.open(anyServer());
    } else if (dice < 50) {
      write(random.nextDouble() < gains);
    } else if (dice < 70) {
      granted.removeIf(each -> random.nextBoolean() && end(each, random.nextInt(10) > 0));
    } else {
      servers.world.runFor(Duration.ofMillis(random.nextInt(20)));
      checkBounds();
    }
  }

  /** A word that is near its limit is often written the other way, so that it has room again. */
  private void write(boolean gain) {
    int word = 1 + random.nextInt(WORDS);
    boolean levels = servers.counts[0][word] > 1.2 * mean(word) && random.nextBoolean();
    int server = gain != levels ? 0 : anyServer();
    Claim claim = gain ? Claim.gaining(new long[] {word}) : Claim.losing(new long[] {word});
    long has =
        servers.counts[server][word] - granted.stream().filter(it -> it.server == server).count();
    long left = gain ? 30 : Math.min(30, has);
    while (left-- > 0 && servers.ledgers.get(server).claim(claim).isEmpty()) {
      granted.add(new Granted(server, claim));
    }
  }

  /** A change whose leader failed before it was committed is never made. */
  private boolean end(Granted grant, boolean made) {
    if (made) {
      servers.count(grant.server, grant.claim);
      servers.ledgers.get(grant.server).landed(grant.claim, 0, 0);
    } else {
      servers.ledgers.get(grant.server).cancel(grant.claim);
    }
    return true;
  }

  /** The promise must hold even if all room is used in the worst way, which clients seldom do. */
  private void checkBounds() {
    int size = servers.counts.length;
    long[] most = new long[WORDS];
    double[] leastMeans = new double[WORDS];
    for (int word = 1; word <= WORDS; word++) {
      long least = 0;
      for (int id = 0; id < size; id++) {
        int count = servers.counts[id][word];
        Ledger ledger = servers.ledgers.get(id);
        int slot = ledger.list.slotOf(word);
        int cap = slot < 0 ? ledger.unlistedCap(word) : ledger.caps[slot];
        int credit = slot < 0 ? count : Math.max(0, ledger.credit[slot]);
        most[word - 1] = Math.max(most[word - 1], Math.max(cap, count + granted(id, word)));
        least += count - granted(id, Needs.toLose(word)) - (ledger.hasTerms ? credit : 0);
      }
      leastMeans[word - 1] = (double) least / size;
    }
    double floor =
        Math.max(Means.FLOOR, Arrays.stream(leastMeans).sorted().toArray()[WORDS - tracked]);
    for (int i = 0; i < WORDS; i++) {
      assertThat(most[i]).isLessThanOrEqualTo(Caps.at(Math.max(floor, leastMeans[i])));
    }
  }

  /** How many of the server's open claims have that need. */
  private long granted(int server, long need) {
    return granted.stream()
        .filter(each -> each.server == server && !each.claim.needs(any -> any == need).isEmpty())
        .count();
  }

  /** Its groups' new epochs settle what it had granted, and the root opens a term. */
  private void restart(int server) {
    granted.removeIf(each -> each.server == server && end(each, random.nextBoolean()));
    servers.restart(server);
    servers.open(anyServer());
  }

  /** It is filled while nothing claims room. Its filling ends when a term that has it is sound. */
  private void addServer() {
    granted.removeIf(each -> end(each, true));
    int size = servers.counts.length + 1;
    int[] filled = new int[servers.counts[0].length];
    for (int word = 1; word < filled.length; word++) {
      filled[word] = (int) (mean(word) * (size - 1) / size);
      for (int[] own : servers.counts) {
        own[word] = filled[word];
      }
    }
    servers.add(filled);
    servers.open(anyServer());
    assertThat(servers.world.runUntil(servers.bank::isSound, Duration.ofSeconds(30))).isTrue();
  }

  private int anyServer() {
    return random.nextInt(servers.counts.length);
  }

  private double mean(int word) {
    return Arrays.stream(servers.counts).mapToInt(own -> own[word]).average().orElseThrow();
  }

  private double ratio() {
    double[] means = IntStream.rangeClosed(1, WORDS).mapToDouble(this::mean).sorted().toArray();
    return IntStream.rangeClosed(1, WORDS)
        .filter(word -> mean(word) >= Math.max(Means.FLOOR, means[WORDS - tracked]))
        .boxed()
        .flatMapToDouble(
            word -> Arrays.stream(servers.counts).mapToDouble(own -> own[word] / mean(word)))
        .max()
        .orElse(0);
  }
}
