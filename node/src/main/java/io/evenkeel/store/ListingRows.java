package io.evenkeel.store;

import org.jspecify.annotations.Nullable;

/** What is stored of an id: its listing with any {@link Header} applied, and whether it has one. */
record ListingRows(@Nullable Listing listing, boolean hasHeader) {
  static final ListingRows NONE = new ListingRows(null, false);

  static ListingRows read(Disk disk, Compressor compressor, byte[] key) {
    // In this order, a write between the two reads gives a version that the header does not fit.
    byte[] header = disk.get(Disk.Table.RECORDS, Keys.headerOf(key));
    byte[] row = disk.get(Disk.Table.RECORDS, key);
    Listing listing = row == null ? null : compressor.listingIn(row);
    if (header != null && listing != null) {
      listing = Header.CODEC.decode(header).applyTo(listing);
    }
    return new ListingRows(listing, header != null);
  }
}
