/**
 * The root's slower duties. The <b>steward</b> opens the bank's terms, revises the steered words,
 * has stuck words levelled or named, and ends fillings. It runs on the bank's thread.
 */
@NullMarked
package io.evenkeel.placement.steward;

import org.jspecify.annotations.NullMarked;
