package io.evenkeel.tools.bench;

import com.carrotsearch.hppc.LongHashSet;
import io.evenkeel.tools.bench.oracle.Oracle;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.bench.oracle.Verdict;
import io.evenkeel.tools.bench.oracle.WriteTimes;
import io.evenkeel.tools.corpus.Corpus;
import io.evenkeel.tools.corpus.Searches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs steps, one after another, against a loaded index. */
public final class Driver implements AutoCloseable {
  private final Corpus corpus;
  private final Part part;
  private final CpuMeter cpu;
  private final int sampleSize;
  private final SearchClient client;
  private final Oracle oracle;
  private final WriteFeed feed;
  private final long searchSeed;
  private final LongHashSet sentBefore = new LongHashSet();
  private long nextSearch;
  private @Nullable Workload current;

  /** A sample is checked exactly only while the ledger has every write. */
  public Driver(Target target, Corpus corpus, Part part, CpuMeter cpu, int sampleSize) {
    this.corpus = corpus;
    this.part = part;
    this.cpu = cpu;
    this.sampleSize = sampleSize;
    var ledger = new WriteTimes(corpus.size());
    client = new SearchClient(target.endpoint(), target::searchPath);
    oracle = new Oracle(corpus, ledger, target.isOpenSearch());
    feed = new WriteFeed(target, corpus, part, client, ledger);
    // A later run on the same index must not replay searches that the cluster has cached.
    searchSeed = corpus.seed() + (feed.resume() << 20);
    nextSearch = part.index();
  }

  /** Opens the connections that this part needs if answers at that rate take a quarter second. */
  void prepareFor(double searchesPerSecond) {
    client.connect((int) (searchesPerSecond / part.count() / 4));
  }

  public Step run(Workload workload, SendSchedule pace) {
    if (!workload.equals(current)) {
      current = workload;
      feed.follow(workload);
    }
    var searches = new Searches(corpus, workload.mix(), searchSeed);
    CpuMeter.Reading before = cpu.read();
    var tally = new StepTally(System.nanoTime());
    var sender = new SearchSender(client, oracle, searches, tally);
    var schedule =
        new Schedule(workload, pace, part, feed.knowsAllWrites() ? sampleSize : 0, tally);
    schedule.run(feed, sender, () -> nextSearch += part.count());
    double sendingSeconds = Waits.secondsSince(tally.startNanos());
    sender.drain();
    // Flat out, the searches still in flight can be much of a slow engine's round.
    double seconds =
        pace instanceof SendSchedule.Flat ? Waits.secondsSince(tally.startNanos()) : sendingSeconds;
    CpuMeter.Reading used = cpu.read().since(before);
    feed.drain();

    long repeated = tally.fingerprints().filter(print -> !sentBefore.add(print)).count();
    double offered = pace instanceof SendSchedule.Open open ? open.perSecond() / part.count() : 0;
    Step step = tally.step(offered, seconds, repeated, used);
    if (pace instanceof SendSchedule.Open open && (step.holds() || !open.givesUp())) {
      checkExactly(tally);
      return tally.step(offered, seconds, repeated, used);
    }
    return step;
  }

  private void checkExactly(StepTally tally) {
    List<TimedReply> sample = tally.sample();
    List<Verdict> verdicts = oracle.checkExactly(sample);
    for (int i = 0; i < sample.size(); i++) {
      tally.checkedExactly(sample.get(i), verdicts.get(i));
    }
  }

  @Override
  public void close() {
    client.close();
  }
}
