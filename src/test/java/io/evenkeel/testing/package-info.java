/** Real clusters for the tests that run after packaging. */
package io.evenkeel.testing;
