/**
 * OpenSearch's REST API, as far as Evenkeel supports it. Each subpackage turns one family of
 * endpoints into routes. This package holds what they share. Everything is thread-safe.
 */
@NullMarked
package io.evenkeel.rest;

import org.jspecify.annotations.NullMarked;
