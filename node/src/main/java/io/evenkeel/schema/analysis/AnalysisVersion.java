package io.evenkeel.schema.analysis;

/**
 * The form of the built-in analyzers that one edition of an index has for its whole life, on every
 * node. A change to their terms is a new version, which only new editions take. Definitions store
 * its number.
 */
public enum AnalysisVersion {
  /** {@code jobs} misses some plurals. A definition that names no version has this one. */
  FIRST(1, 0, JobsAnalyzer.WITH_KSTEM),
  PLURALS(2, 17, JobsAnalyzer.WITH_PLURALS),

  /** No shingle of {@code search_as_you_type} starts at a gap, and booleans keep their repeats. */
  SHINGLES(3, 18, JobsAnalyzer.WITH_PLURALS);

  public static final AnalysisVersion NEWEST = SHINGLES;

  private final int number;
  private final int featureLevel;

  @SuppressWarnings("ImmutableEnumChecker") // An analyzer keeps only each thread's buffers.
  private final JobsAnalyzer jobs;

  AnalysisVersion(int number, int featureLevel, JobsAnalyzer jobs) {
    this.number = number;
    this.featureLevel = featureLevel;
    this.jobs = jobs;
  }

  /** Throws if this release does not have it. */
  public static AnalysisVersion numbered(int number) {
    for (AnalysisVersion version : values()) {
      if (version.number == number) {
        return version;
      }
    }
    throw new IllegalStateException(
        "the index definition has analysis version [%d], but this release reads 1 to %d"
            .formatted(number, NEWEST.number));
  }

  /** The newest that every node of a cluster at that feature level has. */
  public static AnalysisVersion at(int featureLevel) {
    AnalysisVersion newest = FIRST;
    for (AnalysisVersion version : values()) {
      newest = version.featureLevel <= featureLevel ? version : newest;
    }
    return newest;
  }

  public boolean isAtLeast(AnalysisVersion other) {
    return number >= other.number;
  }

  public int number() {
    return number;
  }

  JobsAnalyzer jobs() {
    return jobs;
  }
}
