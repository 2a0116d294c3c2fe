/** Adds the commands for developers to the command line. */
@NullMarked
package io.evenkeel.devtools;

import org.jspecify.annotations.NullMarked;
