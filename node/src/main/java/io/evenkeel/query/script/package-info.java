/**
 * The part of Painless that needs no loop: formulas in searches, and edits of one listing.
 *
 * <p>The {@code Parser} turns a script's text into {@code Syntax}, and the {@code Translator} turns
 * that into {@code Code} and {@code Statement}s. Those are immutable, and any thread may run them
 * with a {@code Frame} of its own. A script reaches only what {@code Functions}, {@code Methods}
 * and {@code DocFields} list. Nothing is looked up by reflection.
 *
 * <p>A <em>range</em> holds every value that some code can have in a set of listings. A search uses
 * it to skip those that cannot be hits.
 */
@NullMarked
package io.evenkeel.query.script;

import org.jspecify.annotations.NullMarked;
