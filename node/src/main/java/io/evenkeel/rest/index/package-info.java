/**
 * Creating, inspecting and deleting the index, and finding it by name for the other endpoints.
 *
 * <p>An <b>expression</b> is what a URL has in place of an index: names and wildcards, separated by
 * commas. A name's <b>meaning</b> is the index that its writes go to. Everything is thread-safe.
 * Methods that wait for the coordinators block, and say so.
 */
@NullMarked
package io.evenkeel.rest.index;

import org.jspecify.annotations.NullMarked;
