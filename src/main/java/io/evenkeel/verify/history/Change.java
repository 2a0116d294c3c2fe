package io.evenkeel.verify.history;

/**
 * What a write asks for.
 *
 * @param basis for {@link Condition#IF_SEQ_NO}, the revision whose sequence number is quoted
 */
public record Change(String id, long revision, boolean delete, Condition condition, long basis) {
  public static final int SHADES = 3;
  public static final int ANY_SHADE = -1;

  /** An external version is the revision itself. */
  public enum Condition {
    NONE,
    CREATE,
    IF_SEQ_NO,
    EXTERNAL
  }

  public static Change put(String id, long revision, Condition condition) {
    return new Change(id, revision, false, condition, 0);
  }

  public static Change delete(String id, long revision, Condition condition) {
    return new Change(id, revision, true, condition, 0);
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

  /** Whether the listing that this change leaves matches a search for a shade. */
  boolean matches(int shade) {
    return !delete && (shade == ANY_SHADE || shade == shadeOf(revision));
  }

  /** Whether this change may be applied to the listing that another left. */
  boolean mayFollow(Change current) {
    return switch (condition) {
      case NONE -> true;
      case CREATE -> current.delete;
      case IF_SEQ_NO -> current.revision == basis;
      case EXTERNAL -> current.revision < revision;
    };
  }
}
