/** Work that repeats. */
package org.tamberlane.node.job;
