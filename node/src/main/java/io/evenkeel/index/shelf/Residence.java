package io.evenkeel.index.shelf;

/** Where a shelf keeps its bases. Whatever it is, a search or a fold pages in what it reads. */
public enum Residence {
  /** Those that are paged out are paged in, one after another. */
  IN_MEMORY,

  /**
   * The same, but a large fold writes only to disk. So its base comes into memory once its sources
   * have left, and a search in between would wait for that.
   */
  THROUGH_DISK,

  /** New bases are written only to disk. Small ones are paged out, and large ones stay. */
  NEW_ON_DISK,

  /** All are paged out, but for those that searches have lately read. */
  ON_DISK
}
