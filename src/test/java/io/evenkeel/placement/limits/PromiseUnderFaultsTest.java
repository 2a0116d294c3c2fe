package io.evenkeel.placement.limits;

import static org.assertj.core.api.Assertions.assertThat;

import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.Tally;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Clients pile words on one server and take them off the others, with all the room that they can
 * get. Meanwhile a replaced root goes on beside its successor, questions and deals are lost,
 * repeated and reordered, servers restart or are added, and leaders fail with claims granted.
 */
class PromiseUnderFaultsTest {
  private static final int WORDS = 3;

  private record Granted(int server, Claim claim) {}

  private SplittableRandom random = new SplittableRandom(0);
  private Servers servers = new Servers(new int[1]);
  private final List<Granted> granted = new ArrayList<>();
  private final List<Runnable> network = new ArrayList<>();
  private long rounds;
  private long mapVersion;
  private int tracked;

  /** With 4,999 words that stand still, the rarest tracked word is one of those that change. */
  @ParameterizedTest(name = "seed {0}, from {1}, beside {2}")
  @CsvSource({
    "1, 0, 0, 40000",
    "2, 35, 0, 40000",
    "3, 100, 0, 40000",
    "4, 300, 0, 40000",
    "5, 90, 4999, 3000",
    "6, 90, 4999, 3000"
  })
  void thePromiseHolds(long seed, int start, int otherWords, int steps) {
    random = new SplittableRandom(seed);
    tracked = otherWords > 0 ? Tally.TRACKED_WORDS - otherWords : WORDS;
    int[][] counts = new int[3][1 + WORDS + otherWords];
    for (int[] own : counts) {
      Arrays.fill(own, 1_000_000);
      Arrays.fill(own, 0, 1 + WORDS, start);
    }
    servers = new Servers(counts);
    double worst = 0;
    for (int added = 0; added < 3; added++) {
      double gains = 0;
      for (int step = 0; step < steps; step++) {
        gains = step % 100 == 0 ? random.nextInt(3) / 2.0 : gains;
        step(gains);
        worst = Math.max(worst, ratio());
        assertThat(worst).isLessThanOrEqualTo(Deal.LIMIT + 1e-9);
      }
      addServer();
    }
    assertThat(worst).as("the claims reached the limit").isGreaterThan(1.24);
  }

  private void step(double gains) {
    int dice = random.nextInt(200);
    if (dice < 1) {
      restart(anyServer());
    } else if (dice < 10) {
      mapVersion += dice == 1 ? 1 : 0;
      census(new Round(mapVersion - (dice < 4 ? 1 : 0), ++rounds));
    } else if (dice < 50) {
      write(random.nextDouble() < gains);
    } else if (dice < 70) {
      granted.removeIf(each -> random.nextBoolean() && end(each, random.nextInt(10) > 0));
    } else if (!network.isEmpty()) {
      int at = random.nextInt(network.size());
      Runnable message = random.nextInt(8) == 0 ? network.get(at) : network.remove(at);
      if (random.nextInt(20) > 0) {
        message.run();
      }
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
      Servers.apply(servers.counts[grant.server], grant.claim);
      servers.ledgers.get(grant.server).landed(grant.claim, 0, 0);
    } else {
      servers.ledgers.get(grant.server).cancel(grant.claim);
    }
    return true;
  }

  private void census(Round round) {
    int size = servers.counts.length;
    Map<Integer, Stake> stakes = new TreeMap<>();
    for (int id : IntStream.range(0, size).toArray()) {
      network.add(
          () -> {
            Stake stake;
            try {
              stake = servers.ledgers.get(id).stake(round, id, servers.list, _ -> 0);
            } catch (IllegalStateException _) {
              return;
            }
            if (stakes.put(id, stake) == null && stakes.size() == size) {
              deal(round, stakes);
            }
          });
    }
  }

  private void deal(Round round, Map<Integer, Stake> stakes) {
    Means means = Means.of(servers.list, new float[servers.list.size()], Set.of());
    Stake all = stakes.values().stream().reduce(Stake.NONE, Stake::merge);
    Deal deal = new Dealer(all, servers.list, means, round).deal(List.of());
    stakes
        .keySet()
        .forEach(
            id ->
                network.add(
                    () -> {
                      servers.ledgers.get(id).take(deal, servers.list);
                      checkBounds();
                    }));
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
        most[word - 1] =
            Math.max(most[word - 1], count + room(id, Claim.gaining(new long[] {word})));
        least += count - room(id, Claim.losing(new long[] {word}));
      }
      leastMeans[word - 1] = (double) least / size;
    }
    double floor =
        Math.max(Means.FLOOR, Arrays.stream(leastMeans).sorted().toArray()[WORDS - tracked]);
    for (int i = 0; i < WORDS; i++) {
      assertThat(most[i]).isLessThanOrEqualTo(Deal.capAt(Math.max(floor, leastMeans[i])));
    }
  }

  /** How often the server has granted a claim with one need, or still would. It changes nothing. */
  private long room(int server, Claim claim) {
    Ledger ledger = servers.ledgers.get(server);
    List<Long> needs = claim.needs(_ -> true);
    int left = 0;
    int unlimited = 500 + servers.counts[server][(int) Needs.wordOf(needs.getFirst())];
    for (; left < unlimited && ledger.meets(needs.getFirst()); left++) {
      ledger.claimForMove(claim);
    }
    IntStream.range(0, left).forEach(_ -> ledger.cancel(claim));
    return left
        + granted.stream()
            .filter(each -> each.server == server && each.claim.needs(_ -> true).equals(needs))
            .count();
  }

  /** Its groups' new epochs settle what it had granted, and its connections end with it. */
  private void restart(int server) {
    granted.removeIf(each -> each.server == server && end(each, random.nextBoolean()));
    network.clear();
    servers.restart(server);
  }

  /**
   * It is filled while nothing claims room, and then all servers start afresh. Only a census of all
   * ends a filling, which fences off those that began without it.
   */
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
    servers.ledgers.forEach(Ledger::revoke);
    var ending = new Round(++mapVersion, ++rounds);
    IntStream.range(0, size)
        .forEach(id -> servers.ledgers.get(id).stake(ending, id, servers.list, _ -> 0));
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
