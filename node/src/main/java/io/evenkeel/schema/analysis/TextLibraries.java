package io.evenkeel.schema.analysis;

import org.apache.lucene.util.Version;

/**
 * Names the Java and the Lucene of this process. Java's Unicode tables and Lucene's filters decide
 * which terms a text has, so terms that were made under others may differ from this process's.
 */
public final class TextLibraries {
  /** Java takes on a new version of Unicode only with a feature release. */
  public static final int JAVA = Runtime.version().feature();

  public static final int STAMP =
      stamp(JAVA, Version.LATEST.major, Version.LATEST.minor, Version.LATEST.bugfix);

  private TextLibraries() {}

  public static int stamp(int java, int luceneMajor, int luceneMinor, int luceneBugfix) {
    return java << 24 | luceneMajor << 16 | luceneMinor << 8 | luceneBugfix;
  }

  public static String describe(int stamp) {
    return "Java %d and Lucene %d.%d.%d"
        .formatted(stamp >>> 24, stamp >> 16 & 0xFF, stamp >> 8 & 0xFF, stamp & 0xFF);
  }
}
