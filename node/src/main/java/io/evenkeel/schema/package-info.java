/**
 * An index's settings and mappings, and how they turn a listing's JSON into what is searched.
 *
 * <p>A <em>definition</em> is the JSON text that the cluster map holds; a {@link Schema} is its
 * parsed form. A <em>source</em> is a listing's JSON as UTF-8. <em>Words</em> are what placement
 * balances: the terms of text fields, and keyword values written {@code field=value}.
 *
 * <p>An <em>edition</em> is a definition's way of reading listings, which only gains fields. Any
 * other change takes a new edition, and a search index of its own.
 *
 * <p>Public types are immutable and thread-safe, but for {@link PositionsOnly}.
 */
@NullMarked
package io.evenkeel.schema;

import org.jspecify.annotations.NullMarked;
