package io.evenkeel.tools.bench;

import static java.util.Objects.requireNonNullElse;

import io.evenkeel.tools.bench.oracle.Verdict.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What happened in one step.
 *
 * @param offered searches per second, or 0 if they were sent flat out
 * @param startMillis by the wall clock
 * @param repeated the searches that had been sent before, in this step or an earlier one
 * @param latency from each search's intended send time; searches that were shed are left out
 * @param cpuSeconds by server-side process
 * @param minutes the latency of the searches that were due in each minute
 * @param problems the first few searches that were not correct, with the reasons
 * @param failures how many searches and tries of writes failed, by reason
 */
public record Step(
    double offered,
    long startMillis,
    double seconds,
    Map<Outcome, Long> outcomes,
    long repeated,
    long checkedExactly,
    Latency latency,
    Writing writing,
    Map<String, Double> cpuSeconds,
    double ownCpuSeconds,
    List<Second> timeline,
    List<Latency> minutes,
    List<String> problems,
    Map<String, Long> failures) {

  /** The files of earlier releases have no failures. */
  public Step {
    failures = requireNonNullElse(failures, Map.of());
  }

  static final double SEARCH_LIMIT_MILLIS = 100;
  static final double WRITE_LIMIT_MILLIS = 1_000;

  /**
   * The writes of a step.
   *
   * @param visibility from a probed write's acknowledgement to the first search that showed it
   * @param late the probed writes that a search still missed two seconds on
   */
  public record Writing(Latency latency, long resent, Latency visibility, long late) {
    Writing merge(Writing other) {
      return new Writing(
          latency.merge(other.latency),
          resent + other.resent,
          visibility.merge(other.visibility),
          late + other.late);
    }
  }

  /** The searches and writes that were due in one second. Merging keeps the worse p99. */
  public record Second(
      long correct,
      long shed,
      long bad,
      double p99Millis,
      double maxMillis,
      double writeMaxMillis) {
    Second merge(Second other) {
      return new Second(
          correct + other.correct,
          shed + other.shed,
          bad + other.bad,
          Math.max(p99Millis, other.p99Millis),
          Math.max(maxMillis, other.maxMillis),
          Math.max(writeMaxMillis, other.writeMaxMillis));
    }
  }

  public long count(Outcome outcome) {
    return outcomes.getOrDefault(outcome, 0L);
  }

  public long searches() {
    return outcomes.values().stream().mapToLong(Long::longValue).sum();
  }

  public double correctPerSecond() {
    return count(Outcome.CORRECT) / seconds;
  }

  boolean flatOut() {
    return offered == 0;
  }

  public boolean holds() {
    return breaches().isEmpty();
  }

  /** The limits that this step missed. */
  public List<String> breaches() {
    var breaches = new ArrayList<String>();
    if (latency.p99Millis() >= SEARCH_LIMIT_MILLIS) {
      breaches.add("slow searches");
    }
    for (Outcome outcome : Outcome.values()) {
      if (outcome != Outcome.CORRECT && count(outcome) > 0) {
        breaches.add(count(outcome) + " " + outcome);
      }
    }
    if (writing.latency().p99Millis() >= WRITE_LIMIT_MILLIS) {
      breaches.add("slow writes");
    }
    if (writing.late() > 0) {
      breaches.add(writing.late() + " writes visible late");
    }
    return breaches;
  }

  /**
   * Joins the same step of two parts. It lasts from the first start to the last end, so parts that
   * did not overlap add up to no higher rate. Parts that watched the same process count it once.
   */
  Step merge(Step other) {
    long firstMillis = Math.min(startMillis, other.startMillis);
    return new Step(
        offered + other.offered,
        firstMillis,
        Math.max(secondsFrom(firstMillis), other.secondsFrom(firstMillis)),
        union(outcomes, other.outcomes, Long::sum),
        repeated + other.repeated,
        checkedExactly + other.checkedExactly,
        latency.merge(other.latency),
        writing.merge(other.writing),
        union(cpuSeconds, other.cpuSeconds, Math::max),
        ownCpuSeconds + other.ownCpuSeconds,
        zip(timeline, other.timeline, Second::merge),
        zip(minutes, other.minutes, Latency::merge),
        Stream.concat(problems.stream(), other.problems.stream())
            .limit(StepTally.PROBLEMS)
            .toList(),
        union(failures, other.failures, Long::sum));
  }

  /** Joins the items at each position, and keeps those that only the longer list has. */
  static <T> List<T> zip(List<T> one, List<T> other, BinaryOperator<T> join) {
    var both = new ArrayList<>(one.size() >= other.size() ? one : other);
    for (int i = 0; i < Math.min(one.size(), other.size()); i++) {
      both.set(i, join.apply(one.get(i), other.get(i)));
    }
    return both;
  }

  private double secondsFrom(long earlierMillis) {
    return (startMillis - earlierMillis) / 1e3 + seconds;
  }

  private static <K, V> Map<K, V> union(Map<K, V> one, Map<K, V> other, BinaryOperator<V> join) {
    var union = new TreeMap<>(one);
    other.forEach((key, value) -> union.merge(key, value, join));
    return Collections.unmodifiableMap(union);
  }
}
