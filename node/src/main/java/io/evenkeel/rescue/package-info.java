/**
 * Reads what is left of a damaged record store, since a group's other copies may be damaged too.
 *
 * <p>{@code store} detects damage and moves the folder aside. {@link io.evenkeel.rescue.Rescue}
 * then fills the new store from two sources. The <em>remains</em> are the rows that RocksDB can
 * still read. The <em>scraps</em> are all rows that pass a checksum when the files are read without
 * RocksDB, including replaced and deleted ones.
 *
 * <p>Everything runs on the caller's thread, and blocks it.
 */
@NullMarked
package io.evenkeel.rescue;

import org.jspecify.annotations.NullMarked;
