/**
 * What servers send back for a plan, and how it is merged.
 *
 * <p>A <em>partial</em> answers for some of the listings. Between nodes it is <em>packed</em> as
 * bytes, and relays and routers merge those bytes, so only a page's winners ever become objects. A
 * <em>glossary</em> numbers the facet values that a node sends. Records here are not changed once
 * built, arrays included, and can be shared between threads.
 */
@NullMarked
package io.evenkeel.query.result;

import org.jspecify.annotations.NullMarked;
