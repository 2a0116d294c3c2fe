/**
 * Says why a listing has its score. Every score in an explanation comes from running that part of
 * the query on the listing alone, so it cannot drift from what a search computes. Thread-safe.
 */
@NullMarked
package io.evenkeel.query.explain;

import org.jspecify.annotations.NullMarked;
