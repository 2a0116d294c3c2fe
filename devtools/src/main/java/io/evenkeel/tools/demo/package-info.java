/**
 * The {@code demo} command: a short tour of a real local cluster, through its HTTP API. Every
 * figure that it prints is measured or computed in that run. Used from one thread.
 */
@NullMarked
package io.evenkeel.tools.demo;

import org.jspecify.annotations.NullMarked;
