package io.evenkeel.runtime;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;

/** The names of releases. */
public final class Release {
  /** That of this process. */
  public static final String NAME =
      requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

  /** The feature level from which nodes tell their releases, and not just their newest levels. */
  public static final int LEVEL = 17;

  private static final Map<Integer, String> SERIES = Map.of(16, "0.2.x", 17, "0.3.x");

  private Release() {}

  /**
   * That of a node, in a cluster at that level. Below {@link #LEVEL} every node is named by its
   * series, so that the one which asks does not seem to differ from the others.
   */
  public static String of(FeatureLevel.Supported node, int level) {
    String series = SERIES.getOrDefault(node.newest(), "newer");
    return level < LEVEL ? series : requireNonNullElse(node.release(), series);
  }
}
