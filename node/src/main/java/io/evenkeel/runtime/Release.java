package io.evenkeel.runtime;

import static java.util.Objects.requireNonNullElse;

/** The names of releases. */
public final class Release {
  /** That of this process. */
  public static final String NAME =
      requireNonNullElse(Release.class.getPackage().getImplementationVersion(), "unreleased");

  private Release() {}
}
