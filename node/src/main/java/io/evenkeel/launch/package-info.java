/**
 * Starts a node from its command line and its <em>settings folder</em>, which {@code init} makes. A
 * command runs on the main thread.
 */
@NullMarked
package io.evenkeel.launch;

import org.jspecify.annotations.NullMarked;
