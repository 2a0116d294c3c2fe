package io.evenkeel.rest;

/** The sizes past which a request is refused. They are listed in {@code docs/limits.md}. */
public final class Limits {
  private static final int MIB = 1 << 20;

  /** A body that is parsed into a tree, which can take thirty times its size. */
  public static final int JSON_BODY_BYTES = 2 * MIB;

  public static final int LISTING_BYTES = 2 * MIB;
  public static final int ID_BYTES = 512;
  public static final int BULK_BYTES = 100 * MIB;
  public static final int BULK_ITEMS = 250_000;
  public static final int MULTI_SEARCH_BYTES = 16 * MIB;
  public static final int MULTI_SEARCH_ITEMS = 1_000;
  public static final int MULTI_GET_ITEMS = 10_000;

  private Limits() {}
}
