package io.evenkeel.runtime;

import static java.util.Objects.requireNonNullElse;

import java.util.Map;

/** The names of releases. */
public final class Release {
  /** That of this process. */
  public static final String NAME =
      requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

  private static final Map<Integer, String> SERIES = Map.of(16, "0.2.x", 17, "0.3.x");

  private Release() {}

  /** That of a node. Below feature level 17 it tells only its newest level, and so its series. */
  public static String of(FeatureLevel.Supported node) {
    return requireNonNullElse(node.release(), SERIES.getOrDefault(node.newest(), "newer"));
  }
}
