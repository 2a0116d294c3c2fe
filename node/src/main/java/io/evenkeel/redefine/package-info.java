/**
 * Takes an index from one edition of its definition to the next.
 *
 * <p>The map holds all that must last: both definitions, and how the last change ended. Each server
 * builds the new edition because the map has it, and the tree's root ends the change. So any node
 * may fail at any moment, and the next root goes on from the map.
 */
@NullMarked
package io.evenkeel.redefine;

import org.jspecify.annotations.NullMarked;
