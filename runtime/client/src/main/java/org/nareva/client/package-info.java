/** Clients of an aggregator group: leader discovery, retry, resumable transfers and model reads. */
@NullMarked
package org.nareva.client;

import org.jspecify.annotations.NullMarked;
