package io.evenkeel.replication;

import io.evenkeel.runtime.ApiException;

/** What became of one write. */
public sealed interface WriteResult {
  default boolean isConflict() {
    return this instanceof Failed failed && failed.status() == 409;
  }

  /**
   * The write is acknowledged.
   *
   * @param copies how many servers had synced it to disk
   */
  record Written(Effect effect, long version, long seqNo, long term, int copies)
      implements WriteResult {}

  /**
   * The write was not acknowledged. With status 500 it may have been applied, but never after a
   * write sent later. With any other it was not and never will be: 409 for a version conflict, 404
   * for a deleted index, 429 for overload, and 503 when too few replicas can be reached.
   */
  record Failed(int status, String type, String reason) implements WriteResult {
    /** Whether it was refused because the index is no longer as the write's check found it. */
    public boolean isIndexChange() {
      return type.equals(WriteErrors.OLD_MAPPING) || type.equals(WriteErrors.NO_INDEX);
    }

    /** Whether it may have been applied all the same. */
    public boolean isUnknown() {
      return type.equals(WriteErrors.UNKNOWN);
    }

    public ApiException toException() {
      return new ApiException(status, type, reason);
    }
  }

  /** OpenSearch's {@code result}. */
  enum Effect {
    CREATED,
    UPDATED,
    DELETED,
    /** A delete of an id that was not there. It still leaves a tombstone. */
    NOT_FOUND,
    /** Later writes have superseded it. It stored nothing, and has the version that they left. */
    NOOP
  }
}
