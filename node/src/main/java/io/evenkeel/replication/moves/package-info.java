/**
 * A leader's part in placement: logging and publishing batches of moves, and tidying tombstones and
 * leaving owners. Confined to the replication loop, but for the <em>offer</em>, which tells
 * placement's threads who may be given listings.
 */
@NullMarked
package io.evenkeel.replication.moves;

import org.jspecify.annotations.NullMarked;
