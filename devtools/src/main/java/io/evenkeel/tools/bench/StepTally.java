package io.evenkeel.tools.bench;

import com.carrotsearch.hppc.LongArrayList;
import io.evenkeel.tools.bench.oracle.TimedReply;
import io.evenkeel.tools.bench.oracle.Verdict;
import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import io.evenkeel.tools.corpus.Search;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.HdrHistogram.Histogram;

/** Gathers a running step's events. Thread-safe. */
final class StepTally {
  static final int PROBLEMS = 10;

  private static final Pattern NUMBERS = Pattern.compile("(?<!^\\d{0,2})\\d+");

  private final long startNanos;
  private final Map<Outcome, Long> outcomes = new EnumMap<>(Outcome.class);
  private final Histogram searchMicros = new Histogram(3);
  private final Histogram writeMicros = new Histogram(3);
  private final Histogram visibleMicros = new Histogram(3);
  private final List<Slot> slots = new ArrayList<>();
  private final List<TimedReply> sample = new ArrayList<>();
  private final List<String> problems = new ArrayList<>();
  private final LongArrayList fingerprints = new LongArrayList();
  private final Map<String, Long> failures = new TreeMap<>();
  private long resent;
  private long late;
  private long checkedExactly;
  private volatile long slow;
  private volatile boolean broken;

  private static final class Slot {
    final Histogram searchMicros = new Histogram(2);
    long correct;
    long shed;
    long bad;
    long writeMaxMicros;

    Step.Second second() {
      Latency latency = Latency.of(searchMicros);
      return new Step.Second(
          correct, shed, bad, latency.p99Millis(), latency.maxMillis(), writeMaxMicros / 1e3);
    }
  }

  StepTally(long startNanos) {
    this.startNanos = startNanos;
  }

  long startNanos() {
    return startNanos;
  }

  /** Whether the step can no longer hold, if it may have this many slow searches. */
  boolean hopeless(double slowAllowed) {
    return broken || slow > slowAllowed;
  }

  synchronized void searched(
      Search search, long fingerprint, long dueNanos, long doneNanos, Verdict verdict) {
    fingerprints.add(fingerprint);
    long micros = (doneNanos - dueNanos) / 1_000;
    Slot slot = slot(dueNanos);
    switch (verdict.outcome()) {
      case CORRECT -> slot.correct++;
      case SHED -> slot.shed++;
      case FAILED, PARTIAL, STALE, WRONG -> slot.bad++;
    }
    if (verdict.outcome() != Outcome.SHED) {
      searchMicros.recordValue(micros);
      slot.searchMicros.recordValue(micros);
    }
    if (!verdict.correct()) {
      broken = true;
    } else if (micros >= Step.SEARCH_LIMIT_MILLIS * 1_000) {
      slow = slow + 1;
    }
    count(search, verdict);
  }

  /** A hash of each search that was sent. */
  synchronized LongStream fingerprints() {
    return Arrays.stream(fingerprints.buffer, 0, fingerprints.size());
  }

  synchronized void sampled(TimedReply answer) {
    sample.add(answer);
  }

  synchronized List<TimedReply> sample() {
    return List.copyOf(sample);
  }

  /** Replaces the quick check's verdict on a sampled answer. */
  synchronized void checkedExactly(TimedReply answer, Verdict verdict) {
    checkedExactly++;
    outcomes.merge(Outcome.CORRECT, -1L, Long::sum);
    count(answer.search(), verdict);
  }

  synchronized void wrote(int writes, long dueNanos, long doneNanos) {
    long micros = (doneNanos - dueNanos) / 1_000;
    writeMicros.recordValueWithCount(micros, writes);
    Slot slot = slot(dueNanos);
    slot.writeMaxMicros = Math.max(slot.writeMaxMicros, micros);
  }

  synchronized void resent(String reason) {
    resent++;
    failed("write", reason);
  }

  synchronized void probed(long visibleAfterNanos, boolean wasLate) {
    visibleMicros.recordValue(visibleAfterNanos / 1_000);
    if (wasLate) {
      late++;
      broken = true;
    }
  }

  synchronized Step step(double offered, double seconds, long repeated, CpuMeter.Reading cpu) {
    return new Step(
        offered,
        System.currentTimeMillis() - (System.nanoTime() - startNanos) / 1_000_000,
        seconds,
        new EnumMap<>(outcomes),
        repeated,
        checkedExactly,
        Latency.of(searchMicros),
        new Step.Writing(Latency.of(writeMicros), resent, Latency.of(visibleMicros), late),
        cpu.secondsByProcess(),
        cpu.ownSeconds(),
        slots.stream().map(Slot::second).toList(),
        slots.stream().gather(Gatherers.windowFixed(60)).map(StepTally::latency).toList(),
        List.copyOf(problems),
        new TreeMap<>(failures));
  }

  private static Latency latency(List<Slot> seconds) {
    var sum = new Histogram(2);
    seconds.forEach(second -> sum.add(second.searchMicros));
    return Latency.of(sum);
  }

  private void count(Search search, Verdict verdict) {
    long soFar = outcomes.merge(verdict.outcome(), 1L, Long::sum);
    if (!verdict.correct()) {
      failed("search " + verdict.outcome(), verdict.reason());
    }
    // A few of each outcome, so that many errors cannot crowd out one wrong answer.
    if (!verdict.correct() && verdict.outcome() != Outcome.SHED && soFar <= PROBLEMS / 3) {
      problems.add(verdict.outcome() + ": " + verdict.reason() + " for " + search.json());
    }
  }

  /** Reasons that differ only in their numbers, but for the status, or in their ends are one. */
  private void failed(String what, String reason) {
    String kind = NUMBERS.matcher(reason).replaceAll("#");
    failures.merge(what + ": " + kind.substring(0, Math.min(kind.length(), 100)), 1L, Long::sum);
  }

  private Slot slot(long dueNanos) {
    int second = (int) ((dueNanos - startNanos) / Waits.SECOND_NANOS);
    while (slots.size() <= second) {
      slots.add(new Slot());
    }
    return slots.get(second);
  }
}
