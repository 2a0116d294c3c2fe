package io.evenkeel.placement.limits;

import io.evenkeel.placement.steering.Aim;
import io.evenkeel.placement.steering.Means;
import io.evenkeel.placement.steering.SteeredWords;
import io.evenkeel.schema.WordKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Some servers' counts and ledgers, and a census of them. Word n has the hash n, from 1. */
final class Servers {
  /** By server and word. */
  int[][] counts;

  final List<Ledger> ledgers = new ArrayList<>();
  SteeredWords list;
  Map<Long, Aim> aims = Map.of();
  long round;

  Servers(int[]... counts) {
    this.counts = counts;
    list = listOf(LongStream.range(1, counts[0].length));
    Arrays.stream(counts).map(Own::new).map(Ledger::new).forEach(ledgers::add);
  }

  void restart(int server) {
    ledgers.set(server, new Ledger(new Own(counts[server])));
  }

  void add(int[] own) {
    counts = Arrays.copyOf(counts, counts.length + 1);
    counts[counts.length - 1] = own;
    ledgers.add(new Ledger(new Own(own)));
  }

  static SteeredWords listOf(LongStream words) {
    return SteeredWords.NONE.revised(words.toArray(), new long[0]);
  }

  Stake stake(int server, long passed) {
    return ledgers.get(server).stake(new Round(0, round), server, list, _ -> passed);
  }

  Deal deal(Stake stakes, Integer... absent) {
    Means means = Means.of(list, new float[list.size()], Set.of()).withAims(aims);
    return new Dealer(stakes, list, means, new Round(0, round)).deal(List.of(absent));
  }

  /** Takes a whole census, in which moves up to that generation have passed. */
  void census(long passed) {
    round++;
    Deal deal =
        deal(
            IntStream.range(0, counts.length)
                .mapToObj(server -> stake(server, passed))
                .reduce(Stake.NONE, Stake::merge));
    ledgers.forEach(ledger -> ledger.take(deal, list));
  }

  /** Makes the claim up to 1,000 times, and returns how often it was granted. */
  int claimAll(int server, Claim claim) {
    int granted = 0;
    while (granted < 1_000 && ledgers.get(server).claim(claim).isEmpty()) {
      granted++;
    }
    return granted;
  }

  static void apply(int[] counts, Claim change) {
    Arrays.stream(change.gained()).forEach(word -> counts[(int) word]++);
    Arrays.stream(change.lost()).forEach(word -> counts[(int) word]--);
  }

  private static final class Own implements Ledger.Counts {
    private final int[] byWord;

    Own(int[] byWord) {
      this.byWord = byWord;
    }

    @Override
    public int count(long word) {
      return word > 0 ? byWord[(int) word] : 0;
    }

    @Override
    public int[] counts(SteeredWords list) {
      return Arrays.stream(list.hashes()).mapToInt(this::count).toArray();
    }

    @Override
    public int[] mostOutside(SteeredWords list) {
      int[] bySpace = new int[WordKeys.SPACES];
      bySpace[0] =
          IntStream.range(1, byWord.length)
              .filter(word -> list.slotOf(word) < 0)
              .map(word -> byWord[word])
              .max()
              .orElse(0);
      return bySpace;
    }
  }
}
