/**
 * The {@code evenkeel} command line: one small class per command, which parses options, calls the
 * package that does the work, and prints. A command runs on the main thread.
 */
@NullMarked
package io.evenkeel.cli;

import org.jspecify.annotations.NullMarked;
