/**
 * Versions of listings that searches have shown lately, as their excerpts. A version never changes,
 * so nothing here goes out of date. A router keeps those that it has fetched, and a server those
 * that it has read for any router. Each class says which threads may use it.
 */
@NullMarked
package io.evenkeel.replication.cache;

import org.jspecify.annotations.NullMarked;
