package io.evenkeel.snapshot;

import io.evenkeel.runtime.ApiException;

/** A file of a repository is missing, or is not as it was written. */
public final class Damage extends ApiException {
  public static final String TYPE = "corrupted_snapshot_exception";
  private static final long serialVersionUID = 1;

  public Damage(String file, String problem) {
    super(500, TYPE, "[" + file + "] " + problem);
  }
}
