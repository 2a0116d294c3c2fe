package io.evenkeel.tools.verify.history;

/**
 * What a write asks for.
 *
 * @param basis for {@link Condition#IF_SEQ_NO}, the revision whose sequence number is quoted
 */
public record WriteIntent(String id, long revision, Verb verb, Condition condition, long basis) {
  public static final int SHADES = 3;
  public static final int ANY_SHADE = -1;

  /** How the change is sent. */
  public enum Verb {
    PUT,
    DELETE,
    /** An {@code _update} of some fields of a listing that must exist. */
    UPDATE,
    /** An {@code _update} with {@code doc_as_upsert}. */
    UPSERT,
    /** One listing's part in a {@link Event.Sweep} or {@link Event.Drop}, which give no version. */
    SWEEP
  }

  /** An external version is the revision itself. */
  public enum Condition {
    NONE,
    CREATE,
    IF_SEQ_NO,
    EXTERNAL
  }

  public static WriteIntent put(String id, long revision, Condition condition) {
    return new WriteIntent(id, revision, Verb.PUT, condition, 0);
  }

  public static WriteIntent delete(String id, long revision, Condition condition) {
    return new WriteIntent(id, revision, Verb.DELETE, condition, 0);
  }

  /** The id of a block's listing. */
  public static String id(String block, int number) {
    return block + "-" + number;
  }

  public static String blockOf(String id) {
    return id.substring(0, Math.max(0, id.lastIndexOf('-')));
  }

  public static int shadeOf(long revision) {
    return (int) (revision % SHADES);
  }

  public boolean deletes() {
    return verb == Verb.DELETE || verb == Verb.SWEEP;
  }

  public boolean updates() {
    return verb == Verb.UPDATE || verb == Verb.UPSERT;
  }

  /** Whether the listing that this change leaves matches a search for a shade. */
  boolean matches(int shade) {
    return !deletes() && (shade == ANY_SHADE || shade == shadeOf(revision));
  }

  /** Whether this change may be applied to the listing that another left. */
  boolean mayFollow(WriteIntent current) {
    return switch (condition) {
      case NONE -> verb != Verb.UPDATE || !current.deletes();
      case CREATE -> current.deletes();
      case IF_SEQ_NO -> current.revision == basis;
      case EXTERNAL -> current.revision < revision;
    };
  }
}
