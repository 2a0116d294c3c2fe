package io.evenkeel.index.kernel;

/**
 * How much of an index an edition has, or how much something derived from it covers.
 *
 * @param size the slots in use
 * @param nextSerial above the serial of each of their documents, and not above any later one
 */
record Extent(long table, long edition, int size, long nextSerial) {
  static final Extent NOTHING = new Extent(0, 0, 0, 0);
}
