/**
 * The endpoints for operators: health, status, balance, metrics and the status page. Thread-safe.
 */
@NullMarked
package io.evenkeel.rest.cluster;

import org.jspecify.annotations.NullMarked;
