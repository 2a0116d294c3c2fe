package io.evenkeel.replication;

import io.evenkeel.replication.ClientMessage.Obstacle;
import io.evenkeel.runtime.ApiException;

/** The ways in which a write can fail without being logged, or without a known outcome. */
public final class WriteErrors {
  static final String OLD_MAPPING = "mapping_changed_exception";
  static final String UNKNOWN = "write_outcome_unknown_exception";
  private static final String UNAVAILABLE = "unavailable_shards_exception";
  static final String NO_INDEX = "index_not_found_exception";

  /** Stands for a write that its leader passed over. It is sent again, so no client sees this. */
  public static final WriteResult.Failed DEFERRED =
      new WriteResult.Failed(409, "deferred", "the write is to be sent again");

  /** A client that still waits, and wants the write all the same, shows it by sending it again. */
  public static final WriteResult.Failed LATE =
      new WriteResult.Failed(
          429,
          "rejected_execution_exception",
          "a later request may have written or deleted its listing; the write was not applied");

  static final WriteResult.Failed TASK_IN_DOUBT =
      new WriteResult.Failed(
          429,
          "rejected_execution_exception",
          "another request, such as a delete or a script by query, may have come after this one and may concern the listing; the write was not applied. Send the request again");

  /** It does not say what is stored instead, since that may be another user's. */
  public static final WriteResult.Failed OTHER_BASIS =
      new WriteResult.Failed(
          409,
          "version_conflict_engine_exception",
          "version conflict, the document has just been written");

  /** Its router starts again, so a client sees it only if that keeps happening. */
  public static final WriteResult.Failed OUT_OF_TURN =
      new WriteResult.Failed(
          LATE.status(), LATE.type(), "the listing was not written: another write came before it");

  /** It has the status and type of OpenSearch's block at its flood stage. */
  public static final WriteResult.Failed DISK_FULL =
      new WriteResult.Failed(
          429,
          "cluster_block_exception",
          "the disk of one of the listing's servers is full, and the cluster's health names it; the write was not applied");

  public static final WriteResult.Failed MEMORY_FULL =
      new WriteResult.Failed(
          429,
          "cluster_block_exception",
          "the search index fills the memory of one of the listing's servers, and the cluster's health names it; the write was not applied");

  /** Its index has had a seal for as long as a write waits. */
  public static final WriteResult.Failed SEALED =
      new WriteResult.Failed(
          429,
          "cluster_block_exception",
          "a deletion of the index has begun, and only the coordinators can say whether it was made; the write was not applied");

  private WriteErrors() {}

  /** Whether a bulk's later writes of that id are refused in the same way, and its others go on. */
  public static boolean refusesOneId(WriteResult result) {
    return result.equals(LATE)
        || result.equals(OUT_OF_TURN)
        || result.equals(DISK_FULL)
        || result.equals(MEMORY_FULL);
  }

  public static WriteResult.Failed unavailable(String reason) {
    return new WriteResult.Failed(503, UNAVAILABLE, reason);
  }

  /** Whether its group could not take it. */
  public static boolean isUnavailable(WriteResult result) {
    return result instanceof WriteResult.Failed failed
        && failed.type().equals(UNAVAILABLE)
        && !result.equals(unwanted());
  }

  /** Its permit has ended. */
  public static WriteResult.Failed unwanted() {
    return unavailable(
        "its client or its task was given up, or this router was cut off or is stopping; the write was not applied");
  }

  public static WriteResult.Failed refused(int group, Obstacle obstacle) {
    String suffix = "; the write was not applied";
    return switch (obstacle) {
      case NOT_LEADER ->
          unavailable("the leader of group " + group + " cannot be reached" + suffix);
      case TOO_FEW_REPLICAS ->
          unavailable("group " + group + " is in sync on fewer than two machines" + suffix);
      case OVERLOADED, BUSY, IN_LINE, INCOMPLETE, EXPIRED, OVERTAKEN, VAGUE ->
          new WriteResult.Failed(
              429, "rejected_execution_exception", "too many writes are waiting" + suffix);
      case UNEVEN, QUEUED, WAITLISTED ->
          new WriteResult.Failed(
              429,
              "rejected_execution_exception",
              "moves could not make room for the write's words within 10 s" + suffix);
      case DISK_FULL -> DISK_FULL;
      case NO_INDEX -> new WriteResult.Failed(404, NO_INDEX, "the index was deleted");
      case OLD_MAPPING ->
          new WriteResult.Failed(503, OLD_MAPPING, "the mapping has changed" + suffix);
    };
  }

  /**
   * A 500, because OpenSearch's clients send a request again after a 502, 503 or 504, and report
   * only the last reply. That would store a generated id twice, or report an applied write as
   * refused.
   */
  public static WriteResult.Failed unknown(int group) {
    return new WriteResult.Failed(
        500,
        UNKNOWN,
        "group " + group + " did not confirm the write in time; it may or may not be applied");
  }

  public static ApiException unreadable(int group) {
    return unavailable("no member of group " + group + " can be read").toException();
  }
}
