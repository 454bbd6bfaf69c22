#pragma once

#include <boost/intrusive/list.hpp>

namespace fedpool {

// Base class of an element that removes itself from its IntrusiveList when it is destroyed.
using ListHook = boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>>;

template <typename Element>
using IntrusiveList =
    boost::intrusive::list<Element, boost::intrusive::base_hook<ListHook>, boost::intrusive::constant_time_size<false>>;

}  // namespace fedpool
