package io.evenkeel.store;

/**
 * What an operator watches of a record store.
 *
 * @param stalledSeconds how long writes have waited for flushes and compactions since it was opened
 * @param blobBytes the size of the files that hold its listings
 * @param garbageBytes the part of those that compactions have found to be replaced or deleted
 */
public record StoreFigures(double stalledSeconds, long blobBytes, long garbageBytes) {
  static final StoreFigures NONE = new StoreFigures(0, 0, 0);
}
