package io.evenkeel.vitals;

import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.wire.Since;
import java.util.List;

/**
 * A server's word that it runs a later release of Java than the one that Evenkeel is built for.
 *
 * @param release as {@link TextLibraries#JAVA}
 */
@Since(OtherJava.LEVEL)
public record OtherJava(int server, int release) {
  public static final int LEVEL = 18;

  /** The release of a server that says nothing. */
  public static final int USUAL = 25;

  /** What this server tells a roll call. */
  public static List<OtherJava> told(int server, int featureLevel) {
    return TextLibraries.JAVA == USUAL || featureLevel < LEVEL
        ? List.of()
        : List.of(new OtherJava(server, TextLibraries.JAVA));
  }
}
